# A commit on one shard did not wait for a reservation

Found by a model that wrote none of the code, checking recorded histories.

## Symptom and cause

Fenced writes of a hot key ended as `unknown` after 2 to 7 ms while their lease was being handed off: 19 of 15,559 without a fault.
`Locks::find_blocker` marked every reservation as older, so wait-die refused the attempt as busy, and `commit_on_shard` made its ten attempts
without a delay.

## Fix

Only a part of a transaction dies at a reservation. A commit on one shard holds no lock and waits only for waiters that arrived before it,
and no part waits for a reservation, so the waits form no cycle. A backoff in `commit_on_shard` would only have made the failure rarer.

A holder is never older than such a commit, whose rank is the lowest, so reservations were the only source of `Reply::Busy` for it.

## Test and cost

`transactions::a_commit_on_one_shard_waits_for_a_reservation` in the store's simulation failed with `unknown` before the fix. The scenario
`commit-behind-reservation` catches `commit-dies-at-reservation`. The fix has no cost.
