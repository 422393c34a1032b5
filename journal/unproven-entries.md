# An unproven entry of a restore gets a new version

**Problem.** Copies of a group's disks can end with an entry that was never committed. If the discarded history replaced it, another write had its version, and another holder its token.
The log [drops such an entry](bug-restore-repeats-fencing-token.md) only if half of the group provably lacks it. With one copy missing, or after `accept-loss`, the files equal those of a group that acknowledged it.
A current backup has only committed entries, so this concerns backups of 0.3.0 to 0.5.0 and snapshots.

**Decision.** The entry is kept, and gets a version above the restore's floor unless another group has heard of it. A role sends nothing about an entry before it commits,
and a client sees a commit only after both a shard and the sequencer have it. So no client of the restored history has seen a renumbered version.

| Entry | Proof of commitment | Otherwise |
|---|---|---|
| A shard's local commit | The sequencer's count of reported entries, which the first session after a restore returns | The shard rewrites its keys, log entry and outcome, 16 entries per step, before it serves |
| A cut of the sequencer | Any source's claim names the cut | Its transactions take versions from the floor, if `Recovery::has_unproven_entry` or `accepts_loss` is set |

| Rejected | Reason |
|---|---|
| Drop the entry | It may be the only copy of an acknowledged commit |
| Put the term in each version | Versions must stay below 2^53, and the sequencer's must exceed all of a shard's |
| Renumber in the log | The log does not know what an entry contains |

**Cost.** One branch in `is_serving`. A commit that was in progress at a backup has different versions in the original and the restored cluster.

**What remains.**

| Case | Reason |
|---|---|
| The sequencer's entry is on a majority only through a later leader (figure 8 of the Raft paper) | The copies do not show that it is unproven |
| Every replica of the sequencer crashes between the restore's recovery and its first session | `has_unproven_entry` belongs to one recovery |

**Tests.** The sequencer's scenario `unproven-entry` has two mutations. `replaced_put_or_transaction_gets_a_new_version_after_a_restore_or_an_accepted_loss` of the store fails without either half.
