# `resolve` reported that a follower had ended an instance that 0.6.0 suspended

**Found by** a model that reviewed [the fix for the same false success](resolve-misses-running-instance.md).

**How it showed.** By the code, `abandon` and `discard` succeeded at a follower, while the leader kept running the instance.

**Cause.** Version 0.6.0 stored no `is_replicated`, so it loaded as false, and the command asked for no leader.

**Fix.** A node sets the flag if its replicated role has the suspended part. For a suspension of 0.4.0, which names no part, the procedure decides.

**Cost.** None.

**Test.** `suspension_of_an_earlier_version_is_listed_as_replicated`.
