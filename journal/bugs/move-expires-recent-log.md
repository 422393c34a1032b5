# The copy of a shard expired recent entries of the global log

Found by a model that wrote none of the code, testing moves.

## Symptom and cause

After a shard of 100 MB had moved to a group with `retained_bytes = 30000000`, `read_log` answered `expired` for commits that were 10 s old. The store counted every
record toward that limit, also those that import or purge a shard.

## Fix

Those records no longer count. Their disk space is held for as long as the commits around them, unless the disk runs short.

The limit also fell when a gained shard left again, although its log stays. A release now stores the number of shards and the end of the log, in an added field of `Moves`, and that number applies until the log starts beyond it.

## Tests

`archive::tests::the_copy_of_a_shard_does_not_count_toward_the_size_limit` in shard-store failed with `left: Some(2)`, `right: Some(1)`.
`the_log_of_a_shard_stays_within_the_size_limit_after_that_shard_has_left` in the store's `tests/archive.rs` failed with `left: 97`, `right: 1`.

## Cost

A group that has gained a shard can hold that copy on disk beyond `retained_bytes`. `Moves` has an added field.
