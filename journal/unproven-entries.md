# An unproven entry of a restore gets a new version

**Problem.** Copies of a group's disks can end with an entry that was never committed. If the discarded history replaced it, another write had its version, and another holder its token.
The log [drops such an entry](bugs/restore-repeats-fencing-token.md) only if half of the group provably lacks it. With one copy missing, or after `accept-loss`, the files equal those of a group that acknowledged it.
A current backup has only committed entries, so this concerns backups of 0.3.0 to 0.5.0 and snapshots.

**Decision.** The entry is kept, and gets a version above the restore's floor unless another group has heard of it. A role sends nothing about an entry before it commits,
and a client sees a commit only after both a shard and the sequencer have it. The number of uncommitted entries does not matter. So no client of the restored history has seen a renumbered version.

| Entry | Proof of commitment | Otherwise |
|---|---|---|
| A shard's local commit | The sequencer's count of reported entries, which the first session after a restore returns | The shard rewrites its keys, log entry and outcome, 16 entries per step, before it serves |
| A cut of the sequencer | The summary of a source with the same history names the cut, or the log is that of a current backup | Its transactions take versions from the floor, if `Recovery::operator_time_ms` exceeds the time that was stored with the last sessions |

| Rejected | Reason |
|---|---|
| Drop the entry | It may be the only copy of an acknowledged commit |
| Put the term in each version | Versions must stay below 2^53, and the sequencer's must exceed all of a shard's |
| Renumber in the log | The log does not know what an entry contains |

**Cost.** One branch in `is_serving`. A commit that was in progress at a backup has different versions in the original and the restored cluster.

The same holds for a transaction that was acknowledged before snapshots or a backup of 0.5.0, if no shard had yet stored its cut or a later one.

**What failed.** The first version let the log infer from the copies whether the sequencer's last entry was unproven.

| Case | Why the inference missed it | Now |
|---|---|---|
| The entry is on a majority only through a later leader (figure 8 of the Raft paper) | The copies equal those of a committed entry | Only an imported backup counts as committed |
| Every replica crashes between the restore's recovery and the first session | The flag belonged to one recovery | Each recovery reports the time of the restore, and the sequencer compares it with its own |
| After `accept-loss`, a newer shard names the cut's replacement | Equal cut numbers counted as a proof | Only a matching summary counts |

The time alone would have been wrong: `accept-loss` on one replica, which then rejoined, would have renumbered acknowledged transactions at the next power loss.
A replica therefore stores its group's time when it becomes a voter, and reports that. This also passes the time on to replacements.

Shards at first renumbered whenever `restore_time_ms` rose. One emptied or copied replica in a recovery of the sequencer raises it too, while gateways run and hold the shards' first replies.
In a fault test, 204 of 624 puts were acknowledged with a version that their key no longer had. The argument above needs every node to have stopped, which only `restore` and `accept-loss` verify.
A shard now renumbers only if the operator's time is later than its last session, and it has not served since its own recovery. The floor of future versions still rises at each recovery.

**A gateway that survives `accept-loss`.** The guess was that it combines a shard's first reply with a cut of the new history. A sweep over the tick at which it pauses refuted that: the cut names another session, so the gateway retries.
It acknowledges a first version only if the cut was sent before the stop. No fence can prevent that, since the response itself can be as late. Such a response belongs to the old history, and has its watermark.

| Commit | Sequencer's disks | Version | `verify_history` before | Now |
|---|---|---|---|---|
| Put | Kept | Kept | `intact` | `intact` |
| Put or transaction | Lost | Replaced | `discarded` | `discarded` |
| Transaction whose cut no shard stored | Kept | Replaced | **`intact`** | `discarded` |

The last row was the wrong answer, and needs no surviving gateway. Renumbering now ends all epochs at the last proven cut.
The ledger lacks the term of each cut, so earlier watermarks from after a failover of the sequencer are then reported as discarded too.

**What no node can know.** Snapshots that are started without `accept-loss` look like a power loss, after which such a cut must keep its versions.

**Tests.** The sequencer's scenario `unproven-entry` has two mutations, and `append-across-copy` and `append-across-acceptance` have one each. The store's `tests/forked_rollbacks/restores.rs` has the first two cases and the rejoined replica.
