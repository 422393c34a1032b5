# An accepted loss is refused again because of a term

**Found by** a model that wrote none of the code, testing [the comparison of terms](shard-rollback-with-equal-count.md).

**How it showed.** One clock was an hour ahead at a cold start, and the sequencer then had a failover. It lost its disks, and the operator ran `accept-loss`. A shard crashed between its
claim and its grant, and stayed refused with `the sequencer is behind shard-0`. No further data is lost, and a second `accept-loss` ends the refusal. Builds without the comparison of terms serve.

**Cause.** A cold start raises the term to the clock, so the new disks have a lower term than the shards have stored. `adopt_claims` raises the ledger to the claims' cuts and counts,
but not `term`. Only the grant resets the shard's copy, so a repeated claim has `claim.terms.sequencer > *self.term`.

**Fix.** `SessionRecord` keeps the sequencer's term from the claim, and a further claim of `previous_id` may have up to that term. Raising the sequencer's own term to the claim's was
rejected: the terms of its later leaders would be lower, and so could no longer show a rollback.

**Siblings.** The shard's term in the record is already that of its claim. [Two other gaps](terms-lost-in-messages.md) were in the same code.

**Tests.** `accepted_loss_is_served_after_a_clock_error_and_a_shard_crash` in `protocols/metastore/tests/forked_rollbacks.rs` failed before the fix.
The scenario `accepted-loss-of-term` catches `accepted-term-is-a-loss`.

**Cost.** One stored value for each shard, which is 0 after an upgrade.
