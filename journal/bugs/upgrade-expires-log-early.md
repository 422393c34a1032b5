# Log entries of 0.2.0 expired before `log_retention` after an upgrade

Found by a model that wrote none of the code, testing upgrades.

## Symptom and cause

Position 1 was refused as `expired` 3 s after its commit, once the upgraded cluster had written more than `min_retained_bytes`. An archive begins
after the commits that a shard already has, because their entries in the group's log may be compacted. Those commits were only in memory, and were
trimmed by size. Raising `retained_bytes` above `min_retained_bytes` for the first time had the same effect.

## Fix

When the store trims commits that precede the archive, the shard copies them to the durable field `early_blocks`. It drops them with the first
span of the archive, which is at least as new.

Postponing the trimming was rejected: each replica would keep up to `retained_bytes` of new commits in memory too. Logging the old commits again as
spans would need a new kind of record, and a copy that survives failovers and outruns the trimming.

## Test and cost

`the_commits_before_the_start_of_the_archive_are_retained_as_long_as_its_first` in the store's tests of the archive failed before the fix. For
`log_retention` after such an upgrade, the log takes up to twice `min_retained_bytes` of memory, and each trimming logs up to an eighth of that size once more.
