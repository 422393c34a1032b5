# The comparison after a shard's failover missed three kinds of loss

**Found by** a model that wrote none of the code, testing resumed snapshots of one replica; the third by the developers, reading [the first fix](failover-to-resumed-snapshot.md).

| How it showed | Cause | Fix |
|---|---|---|
| An unacknowledged put replaced an acknowledged one, at its position and version | The leader stored its own term before it built its summary, so the test of terms never failed | It first reports the term of its disks, and stores its own only once that has passed |
| An acknowledged transaction had half of its writes | The sequencer kept a vote for a part that the new leader lacked | A comparison refuses such votes |
| A delayed proposal, or a report of a repeated term, ordered a lost entry | A proposal had no term, and a rollback can repeat one | Proposals have terms. A disk that would repeat a confirmed term now fails the first report |

| Rejected | Reason |
|---|---|
| One report with both terms | Its duplicate looks like the report of an old disk that repeats the term |
| A count beside the term, which the sequencer confirms once | It was built first. It fenced late messages, but had to accept the old disk for the same reason |
| A session for each leader | Gateways drop a shard's recent positions with its session, so each failover would delay the running commits by `cut_timeout` |

**What remains.** The first leader of a session serves before the sequencer has its term. If the disks return to before that grant, and all of its reports are delayed beyond the next one, they can still order a lost entry.

**Tests.** `leader_with_a_replaced_entry_does_not_answer` in the store's `forked_rollbacks/failovers.rs`, and the sequencer's scenarios `failover-to-forked-writer`, `vote-of-lost-part` and `proposal-of-lost-history`, with a mutation each.

**Cost.** A shard's failover takes one more round trip to the sequencer, with a majority round but no sync at each. A proposal has 8 more bytes for each shard, and is retried if it arrives after a failover.
