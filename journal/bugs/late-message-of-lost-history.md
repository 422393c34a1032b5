# The comparison after a shard's failover missed five kinds of loss

**Found by** a model that wrote none of the code, testing resumed snapshots of one replica; the others by the developers, reading [the first fix](failover-to-resumed-snapshot.md), and by the new scenarios.

| How it showed | Cause | Fix |
|---|---|---|
| An unacknowledged put replaced an acknowledged one, at its position and version | The leader stored its own term before it built its summary, so the test of terms never failed | It first reports the term of its disks, and stores its own only once that has passed |
| An acknowledged transaction had half of its writes | The sequencer kept a vote for a part that the new leader lacked | A comparison refuses such votes |
| A delayed proposal, or a report of a repeated term, ordered a lost entry | A proposal had no term, and a rollback can repeat one | Proposals have terms. A disk that would repeat a confirmed term now fails the first report |
| A delayed report ordered a lost entry after a return to before the grant | The same session was granted again | Each grant is a new session |
| A gateway acknowledged a lost commit with the position of the new leader's entry | Replies and runs named only the session | They name the term. A reply of the previous leader matches only the entries that the new one has inherited |

| Rejected | Reason |
|---|---|
| One report with both terms | Its duplicate looks like the report of an old disk that repeats the term |
| A count beside the term, which the sequencer confirms once | It was built first. It fenced late messages, but had to accept the old disk for the same reason |
| A session for each leader | Gateways drop a shard's recent positions with its session, so each failover would delay the running commits by `cut_timeout` |

**Tests.** `leader_with_a_replaced_entry_does_not_answer` in the store's `forked_rollbacks/failovers.rs`, and the sequencer's scenarios `failover-to-forked-writer`, `vote-of-lost-part`, `reply-of-lost-history` and `proposal-of-lost-history`, with a mutation each.

**Cost.** A shard's failover takes one more round trip to the sequencer, with a majority round but no sync at each. A reply, and each shard of a proposal or a notice, has 8 or 9 more bytes. A proposal is retried if it arrives after a failover.

With both reports, `whole-store` passed its earlier size with a frontier that still grew. It has no old disks, so the exhaustive scenarios on the log omit the first report. The random ones keep it.
