# Recovery with four of five replicas is a setting

**Problem.** After a power loss, one machine that stays down keeps each of its groups from recovering. If it has a replica of the sequencer, nothing commits.

**Decision.** `recover_without_one_replica` adds the procedure `recover_partially`, and is off by default. Four of five share two replicas with each commit's three.
That tolerates one silently old disk, while the log promises two.

| Simpler version | Counterexample |
|---|---|
| Count lost disks toward the four | Two empty disks and the omitted replica were a commit's majority |
| Take pre-votes and votes from any four | A process votes whose disk no pre-vote has described |
| Admit each voter once it has the first entry | The omitted replica can still win with a vote that an old disk has forgotten |
| Keep treating a longer log as diverged | The omitted replica's uncommitted entry stops it for good |

`recover` stays as it is, and gets one `quorum_timeout` to succeed first. A smaller threshold in that procedure would have omitted a running replica,
and would never recover beside two lost disks, which all five can. The epoch records that it has omitted a replica, so turning the setting off stops no returning one.

It later also came to need `accept-loss`: see [the bug](bugs/partial-recovery-loses-commits.md).

**Tests.** `partial-recovery-5` and its variants, and `tests/simulation/partial_recovery.rs` of the log.
