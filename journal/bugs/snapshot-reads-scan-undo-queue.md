# Each read at a cut decoded all recent writes of a shard that took only transactions

Found by a model that wrote none of the code, testing transactions and reads on a running cluster.

## Symptom and cause

A read of two keys cost 1.5 ms, and 600 of them a second deposed the leader. `UndoQueue::restore_entries` skipped the elements before the last
visible commit on one shard. Without such a commit it decoded the whole queue, of up to 32 MiB.

## Fix

Each element holds the count and the transaction position that a frontier needs to include it and all earlier ones. Both only grow, so a
binary search finds the first element that a read must decode. Two further queues of offsets would do the same with more memory.

A read still decoded everything that was written after its cut, which after a pause of the sequencer is again most of the queue. If 16,384 or more
elements follow its cut, a read now indexes one block of 8,192 by key, uses the existing indices, and counts toward the turn's `step_weight_limit`. A scan
restores only the keys up to the end of its page. An index of all writes would slow every put, and a limit alone would let the waiting reads grow ever more expensive.

## Tests and cost

The tests of `undo`, and `a_turn_takes_few_queries_whose_cuts_precede_many_writes` in the store's simulation, which failed before the second fix. The run on the fleet was not repeated.
