# After `accept-loss`, the log ended with a write that the store did not have

Found by a model that wrote none of the code, reading the recovery of moved shards.

## Symptom and cause

A group returned to a disk with a commit that had no position yet. Its shard had since moved, and the key was overwritten there. The group gave the commit a new version and
position, then learned of the move, and purged the key. A reader of the log replaced the current value by the older one.

## Fix

A group renumbers such entries only once it has reconciled its ownership, and removes their writes of keys that it does not own. It reports no entry before that, so no reader
has seen them in the new history. Removing the writes at the reconciliation alone was rejected, because the entries may have been served by then.

## Test and cost

`moves::an_accepted_loss_logs_no_write_of_a_shard_that_has_left` in the simulation found the writes of both keys in the log, instead of one. After a restore or an accepted loss,
a group's unordered entries wait until all groups have answered, as its keys already did.
