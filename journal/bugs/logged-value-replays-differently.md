# A `Logged` field replayed to another value, or not at all

**Found by** models that wrote none of the code, testing deployments of edited protocols.

**How it showed.**

1. With `HAS_STABLE_CHANGES`, a build that only reordered the fields of a type with a derived `Ord` lost one confirmed job and handed out another twice.
2. A rolling deployment that added the declaration made the old replicas panic.
3. In a rolling restart with another `Ord`, a returning leader logged a delta whose base no replay from the other build's checkpoint has. Every later start panicked.

**Cause.** The first two: the declaration made stored state a replay of code again, to save time in the sequencer. The third: `remaining_delta_count` outlived a leadership.

**Fix.** Records hold only values and deltas. The changes that 0.6.0 logged are kept aside like those of 0.5.0, and run only when the role starts, with the declaration and without a conversion. The next record holds the whole value.
Each start of a role also begins with a whole value.

The first fix did that in `open_value`, which a `Durable` type that wraps a `Logged` does not forward. Each value now compares a thread-local count of role starts.
Writing no deltas inside a wrapper would have been simpler, but logs up to 1 MiB for each step.

Putting the declaration into the schema would have been a conversion, which the first fix refuses, for example in the log of each sequencer of 0.6.0.

**Not covered.** A log that 0.6.0 has already made unreadable in the third way stays so.

**A regression.** A tester then showed that a wrapper which does not forward the optional `begin_rebuild` could not restart: its replay met a delta before the chunk. With stable changes it had never had one.
A default value now takes a delta as the start of a rebuild (`delta_before_the_chunk_is_skipped_without_begin_rebuild`).

**Cost.** The sequencer encodes its ledger for each cut again. [Many groups](../many-groups.md) measured that as 79 to 117 µs instead of 11 to 14 at 200 shards.

**Tests.** `records_hold_only_values_and_deltas`, `record_of_a_returning_leader_follows_the_checkpoint_of_another_build`, `returning_leader_logs_a_wrapped_value_whole`, `stable_changes_need_their_declaration_until_a_value_supersedes_them`, and the stored cluster of 0.6.0.
