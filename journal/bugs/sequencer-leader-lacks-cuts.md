# The sequencer served without cuts that running nodes had seen

**Found by** a model that wrote none of the code, testing snapshots on real processes.

| Trigger | Result |
|---|---|
| A machine of the sequencer resumes a snapshot with its restart proof, while the leader is down | The new leader repeated 50 positions |
| The same on a machine that also has a replica of the shard | 200 acknowledged commits were lost, and `verify_history` called their watermark `intact` |
| The sequencer's disks return to snapshots before any shard has received the last cut | An acknowledged transaction was aborted, beside the gateway that had acknowledged it |

**Cause.** A failover of the sequencer compared nothing, and a recovery heard only from the shards. A later term outranked every count of an earlier one, also those of lost cuts.

**Fix.**

- The sequencer stores the range of counts of each term. A count between two ranges is lost.
- That requires a watermark to have the term of its own cut. A pull or a grant used to attach the current term to older slices, and a shard stored the term of its whole inbox with the first slice.
- Each leader asks all gateways for their watermarks, and after a failover all shards too. It waits for up to 100 ms and two syncs, and repeats the question to the silent ones. Every report of a shard is compared as well.
- A lost watermark stops the sequencer durably, until a restore or `accept-loss`. A client's watermark never does.
- So does a shard's session that the leader lacks. A model that wrote none of the code found that this first went unnoticed, and that shard's commits timed out. The scenario is `failover-without-session`.
- A gateway reveals nothing of another epoch until the sequencer has verified its watermarks. Of an ended epoch, it accepts only verified counts.

| Rejected | Reason |
|---|---|
| Wait for every member | One dead gateway or group would stop the store |
| Drop messages during the wait | Lost votes abort transactions. The leader collects them, and only holds back cuts, snapshots and comparisons |
| A gateway also verifies each new term before it uses it | An idle shard keeps an old term, so reads of one key would need the sequencer. The gateway keeps the superseded watermark for its next report instead |
| A volatile stop | A failover after the gateway's restart would forget the loss |

**What remains.** If the only member with the evidence is silent during the wait, the store answers until it returns. If the new leader repeats the lost term, or 2^20 cuts of one term are lost,
late evidence is recognized only until the new history reaches its count.

**Tests.** `tests/forked_rollbacks/announcements.rs` of the store, and four scenarios with a mutation each in the sequencer's `scenarios/announcements.rs`.
The older scenarios set `skips_evidence`, which omits the question of a new leader, the subscribers' part and the [witness](sequencer-rollback.md). With both, the two `move-with-old-*` scenarios did not finish within 19 million states, and others need a loss that no subscriber has seen.
The cluster tests of the clients' detection restart their gateways for that reason.

**Cost.** A failover or recovery of the sequencer takes one round trip longer, or the whole wait if a member is silent. A report has 8 more bytes.

## No fix exists for a silent witness

The manual promises that a stopped shard group affects only the requests that touch it, also after a failover of the sequencer. Take groups A and B, and three replicas of the sequencer.

1. B and one replica are cut off. A put on A must commit, so its evidence is only on A, its gateway and the other two replicas.
2. That gateway restarts, A and the sequencer's leader are cut off, and the other replica resumes a snapshot of its memory from before the put. B and the first replica return.

Every node that now runs has the state and the messages of a history without the put, in which that replica was only paused. There the store must serve B. So it serves B here too, and repeats the position.
Requiring a second witness breaks step 1 with two groups, and with more it only needs one more silent group. Waiting for all groups lets one dead group stop the store at each failover.
`new_leader_that_lacks_cuts_gives_no_answer_while_their_witness_is_silent` is expected to fail.

**Review,** by a model that wrote none of this. It proves that two promises conflict, and not that no fix exists. It assumes that a process cannot observe its resumption, and that a gateway stores nothing.

| Fix left to try | Cost |
|---|---|
| A new leader waits until it has heard from every shard group, or else from every replica of its own. Either set has the evidence after the rollback of one machine | It is complete, but the whole store stops if a group and a replica of the sequencer are both down at an election |
| A node drops its voting status when the hypervisor's generation id changes | A rejoin after each resumption. It needs a platform that exposes that id, so it cannot be tested on one machine |
| A gateway stores its highest watermark before it responds | A sync in each commit, and it only requires one more silent node |
