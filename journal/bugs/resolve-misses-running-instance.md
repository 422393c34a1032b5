# `resolve ID discard` succeeded at a follower, while the instance ran on the leader

**Found by** a model that wrote none of the code, testing suspended instances.

**How it showed.** A step panicked on a volatile value, so the next leader ran it. `status` called the instance suspended, and it kept making payments after `resolve` had exited with 0.

**Cause.** A suspension is local to the node that panicked, and the command did not require the leader among those nodes.

**Fix.** For a replicated role, `abandon` and `discard` fail unless the leader has the suspension, and keeps its term during the command. `status` says that the instance runs on the leader or has ended, and names `retry`.

**Not covered.** Until that `retry`, the instance pauses when the leadership returns. A suspension that 0.6.0 stored does not say whether its role is replicated.

**Cost.** These two actions need a leader.

**Test.** `instance_is_discarded_only_on_its_leader`.
