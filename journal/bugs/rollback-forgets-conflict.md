# A rollback to before a conflict was not detected

**Found by** a model that wrote none of the code, testing snapshots of one shard group.

**How it showed.** The group returned to snapshots from 3 s before, and had had no write since a `conflict`. It served, and a delayed attempt of that request committed.

**Cause.** A recorded conflict is durable, but appends no entry, and the comparison knew only entries and cuts.

**Fix.** A shard counts its conflicts, and repeats the count with its term until the sequencer has stored it. A claim with a lower count is behind.

That first left a window: the conflict was answered before its count was stored, so a rollback within about 100 ms, or while the shard could not reach the sequencer, went undetected.
The answer now waits for the count, which the shard sends at once.

| Where the conflict is found | How it waits |
|---|---|
| In a batch | It has no result, and the gateway sends it again by itself. So it delays no read of that batch |
| At the home of a transaction | The home votes like another shard. The gateway aborts the other parts, and only then asks the home for the recorded conflict. A wait before the vote would have kept their keys locked |

That vote first had the rank of another shard's conflict, so a full shard's refusal replaced it, although the conflict was recorded. A model that wrote none of the code found that.
It now outranks `full`, as `a_full_shard_does_not_override_a_conflict_that_the_home_has_just_recorded` shows.

A retry needs the counts of its own conflict, which the leader keeps until they hold. With the shard's latest counts, as the retry of a conflict used before for its entries, it would never end on a busy shard whose rounds exceed `wait_timeout`.

**Tests.** `rollback_to_before_a_conflict_is_refused` and `rollback_to_before_an_unreported_conflict_is_refused` in the store's `forked_rollbacks.rs`. The scenarios `lost-change` and `rollback-after-conflict` have a mutation each.

**Cost.** A conflict takes three majority rounds instead of one, and a frame of its own. Without the sequencer it ends as `unknown`. The sequencer writes once for each round of a shard that has conflicts.
