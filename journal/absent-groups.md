# The sequencer recovers without a leader in every group

**Problem.** After a power loss a group needs all of its replicas, the sequencer needed a claim from every shard, and every shard needs the sequencer.
With 8 shards of five on 45 machines, one missing replica left 0 of 64 keys readable.

**Decision.** A shard's claim protects the *other* shards only by showing that the sequencer is behind, which takes a session, a term and a cut: 41 bytes.
The shard publishes them as the summary of its role. Each append carries that, and a replica stores it in the record of the entry. Without a leader, replicas report it themselves.

| Question | Answer |
|---|---|
| May the summary be uncommitted? | Yes. It describes what the sequencer has sent, and so committed |
| How many replicas? | All but one. A bare majority of five can share one replica with a commit's, whose disk may be silently old |
| What if a report shows a loss? | The sequencer only keeps waiting, as before. A lagging replica can hold the summary of a history that an operator has discarded |
| What is compared at the return? | The last cut and the term at the *first* recovery that omitted the shard. A cut that trims the log has a slice for every shard, and would hide the loss |
| And on a mismatch? | The sequencer stores it and refuses everything, also after a failover or another recovery, until the disks agree or the loss is accepted |

| Rejected | Reason |
|---|---|
| Omit any shard after a timeout | It delays the detection by a whole group, and by any slow one |
| Replay the role without a leader | It takes as long as a rebuild, needs the undo of uncommitted entries, and is impossible on a replica without payloads |
| A second role on each node that stores the cuts | It needs messages and syncs of its own |
| Recover the group without the replica | That weakens a promise, so it is [a setting](recovery-quorum.md) |

**Cost.** 45 bytes in each append of a shard, and 61 in each of its replicas' records with an entry. No sync is added. A replica reports every 2 s, and the sequencer omits nobody in its first 4 s.

**Wrong guesses.** A periodic timer with a guard starts at once if it is overdue, so the first version sent reports at each failover. And the checker refused every store scenario
without the log, because `Replica` now talks to the sequencer; they declare that `report_evidence` does not start.

**What remains.** A missing replica of the sequencer still stops everything, unless that setting is on.

**Tests.** The sequencer's `absent-writer` scenarios run the real log, and catch six mutations. `absent-writer-5` and its mutation take longest: the scenario passes with 1.9 million states in 9 CPU-minutes, and catches the mutation. The store's `tests/forked_rollbacks/absent_shards.rs` rolls the sequencer back.
