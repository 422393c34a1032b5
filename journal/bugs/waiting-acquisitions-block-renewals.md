# Without the sequencer, waiting acquisitions made a gateway refuse renewals

Found by a model that wrote none of the code, testing other fixes.

## Symptom and cause

With the sequencer paused and 51,672 acquisitions waiting, 30 of 40 renewals were refused as `overloaded`, and the lease expired. A
[new bound](../bounded-steps-store.md) counted all lease requests together, although only the transfers need the sequencer.

## Fix

Transfers, renewals and `get_lease` each have a backlog. Two would not suffice: every `get_lease` of a lease whose expiry has no position waits too, and
contenders poll exactly those. Dynamic thresholds among the three kinds were rejected, because a stopped shard that fills them in turn leaves 1/729 of the capacity.

The bytes had the same mistake. Each shard may exceed its share by one commit, so four shards left none of the 256 MiB, and a renewal was refused
with "0 requests wait". The requests that need the sequencer now leave 2 MiB.

## Tests and cost

The first two tests of `shares` in the store's simulation failed before the fix. The scenario `renewal-beside-acquisition` catches `one-lease-backlog`.
A gateway runs 49,152 transfers, 32,768 renewals and 16,384 `get_lease` requests, instead of 65,536 in all.
