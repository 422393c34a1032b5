# Concurrent reads of one large value exhausted a shard's memory

Found by a model that wrote none of the code, testing the clients at the documented limits.

## Symptom and cause

2,000 reads of a value of 1 MiB raised the leader to 2.3 to 3.5 GB and deposed it, and then its successor. A shard copied the value for each
read and held the replies until its round committed. Admission counts only the bytes of requests.

## Fix

A shard copies at most `reply_bytes_per_second` of values and pages of 4 KiB or more, in intervals of 50 ms. Further readers wait at the shard,
where each holds only its key. Smaller values are neither counted nor delayed.

With 320 MiB a second, the leader still reached 618 to 661 MiB in three runs, so the default is lower.

Pacing at the gateway was rejected, because it does not know the sizes and there are many gateways. A limit on the bytes that wait for a round
would adapt to a slow disk, but not to the queue of a slow gateway.

## Test and cost

`bounded_steps::large_values_and_pages_leave_a_shard_at_a_bounded_rate` in the store's simulation failed before the fix. One shard serves at most
192 MiB of large values a second by default. A read that has waited through its ten attempts is refused as `unavailable`.
