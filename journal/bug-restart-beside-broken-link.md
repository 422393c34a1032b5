# A restart of the leader stops its group while the link between the followers is broken

**Open.** Found by a model that wrote none of the code, testing recovery. Its script is in `tests/known-bugs`.

**Trigger.** The link between the two followers of a shard fails, which alone has no effect. The leader is then killed and started again. The group
has no leader until the link returns. Nothing is lost. It repeated in 3 of 3 runs; e480ed5 commits 0.1 s after the restart.

**Cause.** Since ec34a23, `can_recover` refuses a recovery whenever the pre-votes show a voting majority, and leaves the group to an ordinary
election. The two voting replicas cannot reach each other. The restarted one reaches both, but has no vote in an ordinary election.

**Why the refusal stays.** Without it, the restart of one process could begin an epoch and stop all commits, with no broken link.

**Proposed fix.** Refuse only during the first 2 to 3 s without a leader. The scenarios already explore a recovery beside a voting majority.
