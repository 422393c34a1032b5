# Each read at a cut decoded all recent writes of a shard that took only transactions

Found by a model that wrote none of the code, testing transactions and reads on a running cluster.

## Symptom and cause

A read of two keys cost 1.5 ms, and 600 of them a second deposed the leader. `UndoQueue::restore_entries` skipped the elements before the last
visible commit on one shard. Without such a commit it decoded the whole queue, of up to 32 MiB.

## Fix

Each element holds the count and the transaction position that a frontier needs to include it and all earlier ones. Both only grow, so a
binary search finds the first element that a read must decode. Two further queues of offsets would do the same with more memory.

A read still decodes everything that was written after its cut. If a shard takes a long backlog of commits between a query's cut and
its arrival, that can again be most of the queue. An index by key would bound this, at a cost to every write, and was not built.

## Test and cost

`undo::tests::a_read_skips_every_element_before_the_first_invisible_one`. An element has the same size as before.
