# Concurrent readers of the log exhausted a shard's memory, or were refused as unavailable

Found by a model that wrote none of the code, testing the log with many readers.

## Symptoms and causes

- 1,000 calls for a page of 4 MiB took gigabytes at the leader. A gateway paces log reads by their entries, and learns their bytes only from the answers.
- A third of the calls of 32 readers of the archive got `unavailable`. The queue of spans dropped a request when it was full, and the gateway used up
  its attempts without a pause.

## Fix

Pages count toward [`reply_bytes_per_second`](single-key-reads-exhaust-shard.md), and a query waits for that and for room in the queue of spans. One
that has waited for `wait_timeout` is refused as `overloaded`. Reserving each page's limit at the gateway was rejected, since most pages of a follower are nearly empty.

## Tests and cost

`large_values_and_pages_leave_a_shard_at_a_bounded_rate` and `more_readers_than_the_queue_of_spans_takes_are_served` failed before the fix.
While a shard is at its limit, a follower's small pages wait too.
