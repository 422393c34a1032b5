# A rollback to before a conflict was not detected

**Found by** a model that wrote none of the code, testing snapshots of one shard group.

**How it showed.** The group returned to snapshots from 3 s before, and had had no write since a `conflict`. It served, and a delayed attempt of that request committed.

**Cause.** A recorded conflict is durable, but appends no entry, and the comparison knew only entries and cuts.

**Fix.** A shard counts its conflicts, and repeats the count with its term until the sequencer has stored it. A claim with a lower count is behind.

**What remains.** The conflict is answered before that, so a rollback within about 100 ms, or while the shard cannot reach the sequencer, is still not detected.
Waiting would add a round of the sequencer and another of the shard to each conflict, and to the reads of its batch. That was not built. A watermark does not cover a conflict either.

**Tests.** `rollback_to_before_a_conflict_is_refused` in the store's `forked_rollbacks.rs`, and the scenario `lost-change` with a mutation.
`rollback_to_before_an_unreported_conflict_is_refused` is expected to fail.

**Cost.** A batch with conflicts stores one more number. A shard with conflicts makes the sequencer write at most once for each of its rounds, and ten times a second under load.
