# The retry of a transaction got `expired` instead of its recorded conflict

Found by a model that wrote none of the code, checking recorded histories of retries.

## Symptom and cause

A transaction's home had recorded its conflict and few other outcomes. Its other shard had dropped later outcomes of the same client and voted
`expired`, which outranks a conflict. That order exists because before 0.3.0 any shard could hold the outcome, so the conflict may be the
effect of a commit that the other shard has forgotten.

## Fix

A shard stores `lacks_legacy_outcomes` when it records its very first outcome. Such a shard leaves the question to the home.

Letting a conflict that the home had already recorded outrank `expired` was rejected. The first retry of a forgotten old commit would record
a conflict and answer `expired`, and the second would answer `conflict` for a request that took effect.

## Shards with older data

A shard that has never dropped an outcome, and has none without a hash, sets `lacks_legacy_outcomes` at its first start. Any other shard of 0.3.0 or
0.4.0 cannot tell whether it began before 0.3.0, and says so in its vote. If the votes then amount to a conflict, no shard knows of a commit or may
have forgotten one, and the gateway has the home record that as a second outcome, under the client id `!conflict/CLIENT`. Such a confirmed conflict outranks `expired`.

Rejected: recording every conflict only in a second round, which slows new clusters too; and a flag in the outcome, which changes the stored format.

A conflict that 0.3.0 or 0.4.0 itself recorded is confirmed by its first retry, unless another of its shards that cannot tell has dropped higher ids of the
client by then. That retry must get `expired`, as it does from those versions, because two histories leave the same data:

1. 0.2.0 committed the request and recorded that at shard S. A retry under 0.4.0 saw its own writes and recorded a conflict at the new home. S then dropped the outcome.
2. Another client wrote the same values, the request had a true conflict, and S dropped other outcomes of its client.

Once the log entry is trimmed, neither a key nor a client's floor names the writer. `conflict` would be a wrong answer in the first history, and `expired` is wrong in neither.
`an_unconfirmed_conflict_of_version_0_4_0_outlasts_the_outcomes_of_another_shard` shows those votes, and is expected to fail. An attempt to show it on the stored cluster of 0.4.0 got the conflict.

## Tests and cost

`retries::a_recorded_conflict_outlasts_the_outcomes_of_another_shard` in the store's simulation, and `list_lost_conflicts` in the tests of stored
data, which lost three conflicts on the data of 0.3.0 and 0.4.0 before the fix. The shard has one more durable field. On a shard that cannot tell, a transaction's conflict
takes a second outcome, and a second round even if its home has found it.

**Review,** by a model that wrote none of this. It is a proof for every rule that reads only the shards' data. It does not cover a cluster that never ran 0.2.0 or earlier, where only the second history is possible.
The fix left to try is a declaration of that by the operator, which sets `lacks_legacy_outcomes`. It costs a parameter that cannot be verified, and a false one would answer `conflict` for a request that took effect.
That is worse than `expired`, which claims nothing, so I advise against it. The test joins two votes, so it would not notice that fix, and no run of the real programs has shown this case.
