# A rolled-back shard passed the comparison with another entry

**Found by** a model that wrote none of the code, testing the operator's commands.

**How it showed.** A backup held an uncommitted entry of a shard's leader, which its successor then replaced. Only the shard's machines were restored. The store served,
and an acknowledged position held the other commit.

**Cause.** Within one session the sequencer compared only counts. A failover forks the history inside a session, and a recovery from old disks can commit the discarded branch.

**Fix.** A restore now [drops that entry](restore-repeats-fencing-token.md), so the counts differ. An undetected rollback of the file systems still commits it. Each leader
therefore stores its term with its first entry or cut, reports and slices carry that term, and the receiver stores the highest. A claim with a lower term is behind.
The replacing entry has a later term than every old disk with the replaced one as its last, so the test is exact once the other side has heard of it.

| Rejected | Reason |
|---|---|
| Also compare the bytes of the entries | Two entries often have one size |
| Store each term at once, as in the first version | The further entries multiplied the time of the store's scenarios with an election by five |
| Count the starts of the role | Both branches can hold the same increment |

**Sibling.** A rolled-back sequencer with an uncommitted cut passed in the same way. It has the same fix.

If all disks return to such a state, only a client can notice, by [its watermark](watermark-of-replaced-cut.md).

**Tests.** `protocols/metastore/tests/forked_rollbacks.rs` runs both on the replicated log; two of its tests failed before the fix. The scenarios `forked-writer` and
`forked-sequencer` catch `ignore-term-of-source` and `ignore-term-of-sequencer`. They run without the log: their driver raises the terms, and adds the uncommitted entry or cut to an old disk.

**Cost.** Three stored values, which are 0 after an upgrade.
