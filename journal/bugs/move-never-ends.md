# A move never ended if its target was slow or its source was busy

Found by models that wrote none of the code, testing moves on slow disks.

## Symptoms and causes

| Symptom | Cause |
|---|---|
| An idle shard did not move while another shard of its group took 25,000 puts a second, and the target's syncs took 250 ms. Nor did a shard that was written faster than 512 KiB a round | Each chunk had one fixed budget, also for the changes and outcomes that had arrived since the last |
| With syncs of 1 s at the target, the source froze the shard for 2 s again and again | The reply to the last chunk had a constant timeout of 2 s |

## Fix

A chunk takes all changed keys and twice the new outcomes, beyond the budget, so the backlog shrinks. Each is limited to 16 budgets, which bounds the step. Each failed handover
doubles the timeouts of the next, up to 8 s for the reply. The source cancels the move, and logs why, after five failed handovers, or after 16 chunks at the limit that do not reduce the backlog.
A target that is down fails at most one handover, so the source still keeps trying.

So it does for a target that is full before the first chunk. One that becomes full later was filled again by each further copy, and refused its own commits, so the source now cancels after 16 such replies.

Rejected: releasing the shard after a late reply if no key has changed. A part that was prepared after the freeze has changed no key yet, and the release would purge its write.

The first attempt counted only the failures of a frozen shard. With syncs of 2.5 s the chunk that catches up timed out too, so the shard was never frozen, and the move neither ended nor was cancelled.

## Tests and cost

All six tests of the simulation's `moves/progress.rs` failed with "the move has not ended". A step that copies changes can be 16 times as large as before. A handover to a slow target can hold a shard's commits for 8 s instead of 2 s.

## Scans of hidden keys

A scan skipped the hidden keys of a copy or a purge in one step, without a bound. A page that ends at a hidden key was rejected, since the merged page could be empty, which gives a client no `after`.
The shard instead continues the same page in its next turn after each `step_weight_limit` hidden keys, at the same cut. If that takes longer than `version_retention` on a busy shard, the scan starts again, and is finally refused.
The test is `a_scan_skips_the_hidden_keys_of_a_copy_in_bounded_steps`, and the scenario `scan-of-hidden-keys` has a mutation.

**Still open.** A model that wrote none of the code ran 32 scanners over 2.4 million hidden keys. Large commits waited behind them for the turn's budget and ended as `unknown`, and a third of the scans were refused.
The scans need a budget of their own, and the oldest must continue first. That was not built. `scans_of_hidden_keys_delay_no_large_commit` is expected to fail.
