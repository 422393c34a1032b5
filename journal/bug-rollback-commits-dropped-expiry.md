# A rolled-back shard commits an expiry that its next leader had dropped

**Open.**

**Found by** a model that wrote none of the code, testing [the comparison of terms](bug-shard-rollback-with-equal-count.md).

**How it showed.** A shard's leader was cut off as a lease expired, and a snapshot held the uncommitted expiry. The next leader confirmed a renewal for 30 s, and appended no entry.
The shard's file systems returned to the snapshot. It served, and another holder got the lease within 1.5 s of that renewal. No commit is lost, and tokens still rise.

**Cause.** `Source::set_progress` stores a leader's term only with its first entry, and a renewal is no entry. The sequencer never learns that term, so `compare_claim` accepts the old disks.

**Proposed fix, not tried.** Also store and report the term with a leader's first renewal. Renewals must continue without the sequencer, so a rollback before that report would still pass.

**Tests.** `renewal_outlasts_a_rollback_to_an_uncommitted_expiry` in `protocols/metastore/tests/forked_rollbacks.rs` is expected to fail.
The control is `renewal_outlasts_a_rollback_to_disks_without_an_expiry`.
