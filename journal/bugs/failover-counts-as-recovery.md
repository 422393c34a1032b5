# The restart of one process counted as a recovery

**Found by** a model that wrote none of the code, testing the log.

**How it showed.** With one shard down, the sequencer's leader was killed and started at once. The sequencer then waited for every shard, and no commit succeeded.

**Cause.** `recover` ran whenever there was no leader, and a replica that has just started tries it first. Its success begins an epoch.

**Fix.** Each pre-vote says whether its replica is voting, and a candidate that finds a voting majority leaves the group to `elect`. Keeping the epoch
in such a recovery was rejected, since voters can hold different ones. A replica can become voting just after its pre-vote, so a recovery beside a
voting majority remains possible and safe. Scenarios with `always_suspect_leader` still explore all of them.

**Tests.** `restart_of_the_leader_begins_no_epoch`, and the scenario `restarted-minority-3` with the mutation `recovery-beside-a-voting-majority`.

**Cost.** None measured.
