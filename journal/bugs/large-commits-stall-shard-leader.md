# Commits of 10,000 keys stalled a shard's leader for seconds

Found by a model that wrote none of the code, testing the documented limits of transactions on a running cluster.

## Symptom and cause

While one commit of 10,000 writes waited for a lock, another with conditions on those keys took 0.8 to 2.4 s in one step, and the shard
had 11 to 15 elections in 15 s. `Locks::find_blocker` called `has_concurrent_writer`, which hashes all writes, once for each pair of a key and
a reservation.

## Fix

It is called once, and its result limits the range of reservations that is read. `notify_awaited_keys` had the same shape, with all awaited
keys for each slice, and now runs once in a step. So had the archive's check for undecided parts, and the sequencer's search of a claim.

## Test and cost

`locks::tests::the_search_for_a_blocker_is_linear_in_the_keys`. A commit on one shard hashes its writes once more while any lock is held.
