# An accepted loss is refused again because of a term

**Open.**

**Found by** a model that wrote none of the code, testing [the comparison of terms](bug-shard-rollback-with-equal-count.md).

**How it showed.** One clock was an hour ahead at a cold start, and the sequencer then had a failover. It lost its disks, and the operator ran `accept-loss`. A shard crashed between its
claim and its grant, and stayed refused with `the sequencer is behind shard-0`. No further data is lost, and a second `accept-loss` ends the refusal. Builds without the comparison of terms serve.

**Cause.** A cold start raises the term to the clock, so the new disks have a lower term than the shards have stored. `adopt_claims` raises the ledger to the claims' cuts and counts,
but not `term`. Only the grant resets the shard's copy, so a repeated claim has `claim.terms.sequencer > *self.term`.

**Proposed fix, not tried.** Record the claim's `terms.sequencer` in `SessionRecord`, like `first_cut`, and allow a claim of `previous_id` up to that term.

**Tests.** `accepted_loss_is_served_after_a_clock_error_and_a_shard_crash` in `protocols/metastore/tests/forked_rollbacks.rs` is expected to fail.
The control is `accepted_loss_is_served_after_either_a_clock_error_or_a_shard_crash`.
