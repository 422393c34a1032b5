# A recovery by four of five replicas lost commits without a sign

**Found by** a model that wrote none of the code, testing a documented risk on real processes.

**How it showed.** With `recover_without_one_replica`, two of five machines returned to snapshots after a power loss, and a third stayed down. The other two had missed 100 commits.
The four recovered, served the old state, and acknowledged a position again.

**Cause.** Four replicas share only two with the three of a commit. They cannot tell this run from one without those commits, so no recovery by four is safe by itself.

**Fix.** The candidate of such a recovery must have started with `accept-loss`. The group otherwise waits for its last replica, as without the setting. An accepted loss raises versions,
and marks earlier watermarks as discarded, so clients can tell.

**Rejected.** Dropping the setting, and letting every `accept-loss` omit a replica. A machine that starts 2 s late would then lose what only it has.

**Tests.** `two_old_disks_wait_for_the_only_replica_with_a_commit` in the log's simulation, and the scenario `partial-recovery-needs-acceptance-5` with its mutation.
The other scenarios of this recovery start it without an acceptance, which allows more executions.

**Cost.** Such a group no longer recovers unattended.
