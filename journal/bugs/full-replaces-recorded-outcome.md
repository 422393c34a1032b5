# The retry of an answered transaction was refused as `full`

**Found by** a model that wrote none of the code, testing moves and full groups.

**How it showed.** A transaction had been answered `conflict` or `committed`. A group other than its home then became full, and the retry got 507, "this attempt had no effect".

**Cause.** Votes are joined by their maximum, and all rejections shared one variant in the derived order of `Outcome`. `full` from a shard without a record thus outranked the home's recorded conflict,
and the `WrongGroup` of a home that had moved. So did `expired`.

**Fix.** `Full` and `WrongGroup` are variants of their own, below and above the other rejections. The comparison of writes with an outcome of 0.2.0 keeps its order, because there a refusal must outrank another shard's match.

**Cost.** The encoding of a vote changes, within wire version 7.

**Tests.** The scenario `answered-transaction-at-full-shard`, with the mutation `full-overrides-the-home`, and `a_shard_without_the_outcome_does_not_override_a_home_that_has_moved`.
