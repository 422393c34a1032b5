# One wrong clock raised all later versions

**Found by** a model that wrote none of the code, testing the operator's commands.

**How it showed.** A replica of the sequencer started on a new disk with its clock 8 hours ahead. After the next cold start the tokens were 8 hours ahead, and
a restore then lowered them. With a clock 100 years ahead they exceeded 2^53.

**Cause.** A start on an empty directory counts as a restore at the local time, and a recovery took the latest time of all replicas.

**Fix.** A recovery computes the latest time at or after which a majority has started, and lowers the time of such a start to it. Disks can lose a commit only if a
majority has restarted since, so that time still follows the lost history. The times of `restore` and `accept-loss` are not lowered. Forgetting the time at the replica's admission
would have missed a wrong clock at the cold start itself. A replica also no longer stores that time, which made `restore` refuse a correct clock.

**Test.** `clock_of_one_emptied_replica_raises_no_time_of_the_epoch`.

**Cost.** Each pre-vote of a recovery carries its own start time.
