# A needless recovery voided all restart proofs

**Found by** a model that wrote none of the code, testing [the exclusion of superseded processes](superseded-process-votes.md), which had introduced it. No release has it.

**How it showed.** All replicas were killed and restarted on slow disks, and one failed within 0.4 s. The other two had their proofs, but elected no leader until the third returned.

**Cause.** A resuming replica counted as not voting, so `recover` overtook `resume`. A vote in a recovery now ends the voter's admission, and the failed recovery admitted nobody.

**Fix.** A recovery defers to a majority that is voting or resuming.

**Tests.** `group_with_proofs_survives_one_crash_soon_after_the_restart_of_all` in the log's simulation, and the scenario `resumption-before-recovery-3` with its mutation.

**Cost.** If those replicas cannot reach each other, the recovery begins up to 3 s later.
