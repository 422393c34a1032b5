# Large puts for a stopped shard blocked the other requests of their connection

Found by a model that wrote none of the code, testing outages under sustained load.

## Symptom and causes

Small puts for a healthy shard took up to 30 s, behind the puts of 1 MiB that the same client sent to a stopped one.

1. The share of a stalled shard counted only requests. Four such puts fill the window of a greedy connection, so only 13 started in a second, and none was refused.
2. With that repaired they still took 14 s, while the gateway's queues were empty. A connection with a full queue is not read, and only a response resumed it.
   If all of its requests waited, it stayed unread after the queue had drained.

## Fix

The large requests for a stalled group may have 2 MiB. A connection is read again as soon as a request leaves its queue and that is no longer full.

## Tests and cost

`shares::a_stalled_group_gets_few_large_commits` in the store's simulation, and the runtime's `connection_is_read_again_once_its_queue_drains_without_a_response`,
failed before the fix. The third put of 1 MiB for a stalled group is refused as `overloaded`, and its client repeats it.
