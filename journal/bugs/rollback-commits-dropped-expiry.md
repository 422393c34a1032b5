# A rolled-back shard commits an expiry that its next leader had dropped

**Found by** a model that wrote none of the code, testing [the comparison of terms](shard-rollback-with-equal-count.md).

**How it showed.** A shard's leader was cut off as a lease expired, and a snapshot held the uncommitted expiry. The next leader confirmed a renewal for 30 s, and appended no entry.
The shard's file systems returned to the snapshot. It served, and another holder got the lease within 1.5 s of that renewal. No commit is lost, and tokens still rise.

**Cause.** `Source::set_progress` stores a leader's term only with its first entry, and a renewal is no entry. The sequencer never learns that term, so `compare_claim` accepts the old disks.

**Fix.** A leader with a session calls `Source::announce_term`, which stores its term. `report_term` repeats it every 100 ms until the sequencer has stored it too, and the old
disks are then refused. It is a message of its own because an ordinary report causes no write without a cut.

**Sibling.** A `conflict` is no entry either. A disk with an uncommitted deletion, and a commit that requires it, committed a request after its conflict. It has the same fix.

**The answer waits for that report.** At first it did not. If the leader never reached the sequencer, the rollback included every node that knew of it, and was served:
the disks then equal those after a power loss at the time of the snapshot. Renewals and conflicts now require `Source::is_confirmed`. We had rejected that wait (first row below), and
were wrong. Two changes remove most of its cost. The report starts with the leader instead of its first renewal, so a later outage of the sequencer stops nothing. Lease timers start only
with the confirmation, so a failover during such an outage delays renewals, but the store ends no lease.

| Attempt | Result |
|---|---|
| The first renewal waits for the report | Four tests got no answer to their renewal. It would end every lease of a shard that fails over while the sequencer is down, although renewals are promised then |
| An expiry first commits a mark, and a successor renews no marked lease | In a prototype, `renewal-during-expiry` could no longer renew, and the quick lease scenarios had up to 2.1 times the states. Each expiry takes another round, a new leader no longer gives every lease its full time, and conflicts are not covered. It was not completed |
| After a cold start, an unreported expiry blocks acquisitions for `ttl_ms` (on paper) | The token has still ended early, the next holder's acquisition can be in the same uncommitted entry, and each power loss can block a free lease |

**Tests.** In `protocols/metastore/tests/forked_rollbacks.rs`, `renewal_outlasts_a_rollback_to_an_uncommitted_expiry`, `renewal_outlasts_a_rollback_after_a_lost_report` and
`conflict_outlasts_a_rollback_to_its_uncommitted_attempt` failed before the fix. `renewal_without_the_sequencer_outlasts_a_rollback` and its counterpart for conflicts failed without the wait.
The scenarios `announced-term`, `repeated-announcement`, `renewal-in-new-term` and `conflict-in-new-term` each catch a mutation.

**Cost.** For each leader, two messages and one small write on each side. A shard that loses that term is refused even if it has lost no commit.
