# A restarted process votes with a proof in shared memory

**Problem.** A replica never trusted its disk after a start. With two of five replicas of the sequencer dead, killing and starting a third stopped all commits
until an operator replaced both. etcd serves 0.16 s after such a restart.

**Decision.** The runtime proves only that the disk is current, and the choreography decides what follows.

| Part | Does |
|---|---|
| Runtime | After each sync, writes to `/dev/shm` a `continuity_id`, a hash of the directory, generation, boot and start, the log's end, and [the progress record](bugs/restart-proof-shows-rollback.md). A start [that matches them](bugs/crash-during-start-voids-proof.md) keeps the id, and any other draws a new one |
| `Replica` | Stores the id and its epoch while it is voting. It resumes if the stored id is that of its process |
| Checker | `Disk::Proven` keeps the id, and every other restart changes it |

| Rejected | Reason |
|---|---|
| The term, epoch and voting status in the proof | The runtime would decide who votes, where the checker cannot see it |
| A flag "the disk is current" | A wiped replica's second start is on a current disk. An id also voids the voter record of every old disk, without a write |
| A checksum of the log's tail | A fork of the log needs another start, which the hash of the start and the id already expose |
| The progress record with its boot id | It returns with a snapshot of the file system |
| A shared mapping | It saves one system call beside a sync, and needs `unsafe` |
| A path for each data directory | A start from a copy would leave the original's proof valid |

**A proof can be outdated.** An operator may give a member's address to another machine without `move`, and later give it back to the first, which has not rebooted.
The rejoin covered that. A replica therefore first asks half of its group for the commit that it last announced, and rejoins if its log lacks that one.
That missed a successor none of whose announcements had reached those replicas. So each disk now also stores the entry that admitted it, and votes only after
f + 1 of the other 2f replicas have stored that entry. `resume` asks f of them, so the two sets intersect.

| Option | Result |
|---|---|
| A generation for each rejoin | Each cold start would need several attempts to spread them |
| An acknowledged announcement of the admitting entry | The outdated disk could copy that entry from the leader and restart, while it lacks the successor's later promises |
| **A map of admissions** | One more round in a rejoin. A recovery needs none, since each voter derives the entry from the ballot |

A responder may itself be outdated, or lose its disk during the round. A request therefore carries the known admissions, a superseded disk does not answer it, and `resume` repeats
its round until that finds no later one. The first version had each responder report its own admission, as `register_joiner` still does. Those replies all differ, so `resumption-13`
did not finish in 400 s, and a discarded round was repeated without a timeout, so `resumption-after-recovery-3` never finished.
That rule is reasoned: no scenario has two outdated proofs. Scenarios without `Disk::Proven` have no `continuity_id`, and omit the round, which only delays an admission.
The announcements stay, because they also expose some resumed snapshots of memory, which have the latest admission.

**Wrong guess.** The first scenario for a restart during a rejoin had no heartbeat, so the joining replica wrote nothing, and its mutation survived.

**Tests.** `resumption-3` and its variants have four mutations. `tests/simulation/resumption.rs` of the log restarts every subset of a bare majority, and
requires a commit within 1 s. `absent_replicas.rs` of `metastore-cli` restarts processes. Tests that stand for a power loss now erase the proofs too.
