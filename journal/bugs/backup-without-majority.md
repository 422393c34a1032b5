# `backup` succeeded without the directories of a majority

**Found by** a model that wrote none of the code, testing other fixes of `backup`, as a lead.

**How it showed.** One machine held all three replicas of a shard. One had missed a commit, and the directories of the other two were then missing. `backup` exited with 0,
although no copy had that acknowledged commit.

**Cause.** `verify_stored_data` required one complete log of each group. A log is complete if it has all that its own node has synced, which may be less than the group has committed.

**Fix.** `backup` also fails if the missing or outdated replicas are a majority of their group, and names them.

**Tests.** `backup_fails_without_the_directories_of_a_majority` in `crates/metastore-cli/tests/cluster/backups.rs` failed before. It also backs up without a minority, and after `accept-loss`.

**Cost.** To keep the remains of such a group before `accept-loss`, copy the data directory by hand.
