# A shard stayed down after it had got no slices for a while

Found by a model that wrote none of the code, testing transactions under faults on a running cluster.

## Symptom

At 20,000 transactions a second, a pause of the sequencer for 35 s, or the loss of its messages to one leader for 15 s, left 180,000 to 650,000
prepared parts at a shard. The shard then elected a leader every 1 to 2 s and served nothing, without load and also after a restart.

## Cause

Nothing bounded the prepared parts, and several steps were linear or quadratic in their number. Each outlasted the election timeout before
its result was stored, so the next leader began from the same state.

| Step | Work |
|---|---|
| `restore_state` | The locks and timers of all parts |
| `apply_slices` | All decisions in the inbox, and all aborts below the floor |
| `ArchiveWriter::observe_state`, `notify_awaited_keys` | All undecided ids, or all awaited keys, for each slice |
| `pull` at the sequencer | A copy of all unacknowledged slices, every 50 ms |
| `can_continue_slices` at the sequencer | A linear search of the claim's ids for each decision |

## Fix

A limit on admission alone would not repair a directory of 0.4.0, and a limit low enough for one step would admit only a few commits of
10,000 keys. So the steps are bounded, and the limit only bounds memory and the time to recover.

- `slices.rs` does at most `step_weight_limit` of work in one turn. A new leader serves once its locks are complete.
- A slice is still taken in one step, so the durable cut, which the comparison of histories uses, never describes half a slice. The
  decisions that do not fit go to the durable queue `deferred_decisions`, and their parts keep their locks. Readers then see what a
  shorter cut would have given. No later slice is taken, and no floor aborts a part, until the queue is empty.
- Aborts below the floor are a pass with a cursor, which a new leader starts again.
- A part beyond `prepared_weight_limit` waits in a queue, for `wait_timeout`. An immediate refusal would use up a gateway's ten attempts in milliseconds.
- The sequencer lists at most 16,384 slices and decisions in an answer, and searches a claim by bisection.

Rejected: applying half a slice without a record of the rest, after which a sequencer that had lost the cut would pass the comparison; and an
election timeout that grows after failed terms, which would leave the shard down for the whole long step at each failover.

The first version woke all waiting attempts whenever a part ended. With the real load that made one turn of 69 s, which no simulation had
shown. Each attempt now wakes the next.

## Tests

`bounded_steps` in the store's simulation has three tests, which failed before the fix. The scenarios `split-slice`, `split-abort` and
`full-shard` explore a limit of one part, and catch `volatile-deferred-decisions`, `serving-before-locks-are-rebuilt` and `unbounded-parts`.
The first two survived at first. A lost decision shows only after its part has expired. The parts share one key, which the first
restored part locks, so an invariant stands for the read of an unlocked key.

Release 0.4.0 was driven into the loop, where 0 of 15 commits succeeded and a shard had 227,020 parts, and was killed. With this fix
`cluster up` on that directory returned after 10.3 s, no part remained, and both shards committed. The machine had 32 cores and a load of 60 to 100.

## Cost

The shard has one more durable field, which is written only for a slice beyond the limit. Each prepare and each decision computes a weight;
the effect on throughput was not measured. A transaction may wait for capacity once a shard has 26 undecided parts of 10,000 writes.
