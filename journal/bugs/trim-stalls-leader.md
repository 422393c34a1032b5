# Each trim of the global log stalled every leader

## Symptom and cause

A group of 40 million keys had one turn of 218 ms, for an unknown cause. With the threshold of the warning at 25 ms and `perf` call graphs matched to the
long turns, a leader had a turn of 70 to 517 ms every few seconds, all in `save_history_prefix`.

The sequencer trims the log in memory in steps of an eighth of `min_retained_bytes`. A leader copied its whole share of a step into the undo record of one batch. The buffer grew by
doubling, into fresh pages, and the next batch reserved one and a half times as much. All leaders trim at the same cut, so eight groups each stalled for an eighth of that, at once.

The first guesses were the allocator's purge after a minute, and the growth of the hash table. A partition's growth takes about 20 ms at this size.

## Fix

A shard drops four segments of 32 KiB with each slice that it takes, or a 32nd of what remains. The step depends only on stored state, so a new leader continues it.

Moving the segments into the undo record would avoid the copy, but that record is a byte string, and a store is not told when a batch commits.

## Test

`each_step_of_a_long_trim_has_a_short_undo_record` in `shard-store`.
