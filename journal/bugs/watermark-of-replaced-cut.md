# The watermark of a lost cut was intact

**Found by** a model that wrote none of the code, testing [rollbacks of the sequencer](sequencer-rollback-with-equal-cut.md).

**How it showed.** A snapshot held an uncommitted cut, and the next leader made another with its number. All disks returned to the snapshot. `verify_history` called the
watermark of the lost cut `intact`.

**Cause.** A watermark's count was the number of its cut, which a failover repeats.

**Fix.** The count is that number plus 2^20 for each term since the start of the epoch, up to the term of the cut. A disk has far fewer uncommitted cuts than that, so the
replacement has a higher count than any cut that it replaced. Along one history both parts only grow, so no failover or restart looks like a loss.
A shard computes the same count from the term in its slices.

The format and the clients are unchanged. Data of 0.4.0 has the term 0, so the watermarks of its epochs keep their meaning.

| Rejected | Reason |
|---|---|
| A fourth field | Clients of 0.4.0 take the last field as the count, and all before it as the epoch |
| A new epoch for each term | Every client would need the sequencer after each failover, and 1,024 failovers would make a watermark count as lost |
| The term itself instead of a difference | A cold start raises it to the Unix time, so most counts would exceed 2^53 |

**Tests.** `client_detects_a_rollback_of_all_disks_to_a_replaced_cut` in `protocols/metastore/tests/forked_rollbacks.rs` failed before the fix. Its first version verified an empty
list, which is always intact; it now uses the watermarks of the commits and of a read at the shard. `watermarks_stay_intact_across_failovers_and_restarts` is the control.
The scenario `forked-watermark` catches `watermark-without-a-term`.

**Cost.** One stored value at the sequencer and in each session, which is 0 after an upgrade.
