# Without the sequencer, one unordered write blocked reads and renewals of other keys

Found by two models that wrote none of the code, testing recorded histories and transactions.

## Symptoms and cause

`get_required_count` tells how many entries need positions before a key may be revealed, and was too coarse in three ways.

- Every absent key waited for the shard's last deletion, so one expiry made all absent keys and free leases unreadable.
- A new leader had an empty `uncovered_versions`, and made every key wait for all entries.
- By reading, the key of a decided transaction waited for any unordered entry with a lower version.

## Fix

The shard keeps the hashes of the keys that its unordered entries delete, and a present key waits only if its version is that of an unordered entry.
A new leader rebuilds both from its log before it serves, in steps of `step_weight_limit`. Rebuilding only the versions would have revealed a deletion
without a position. A map of all unordered keys would be exact, but costs each put an insertion.

A key still waits if its transaction happens to have the version of an unordered entry, or if its position was only in a slice that the previous leader had not stored.

## Tests and cost

Both tests of `sequencer_outage` in the store's simulation failed before the fix. The scenario `uncovered-deletion-after-failover` catches
`uncovered-deletions-not-restored`. Each deletion on one shard takes an insertion into a map, and a failover reads the unordered entries once.
