# If the sequencer stopped just after an acquisition, that lease could not be renewed

Found by a model that wrote none of the code, testing other fixes.

## Symptom and cause

`renew_lease` ended as `unknown`, while `get_lease` succeeded. The cut had reached the gateway, but `confirm_leases` waited for the shard's own slice.
The renewals of storage nodes stayed unconfirmed in the same way.

## Fix

As for a read, the shard returns the number of entries that need positions, and either side may know of the cut. A storage node learns a token only
from an outcome, so the answer to it waits only for the cuts that end its tokens. A client gets no such exception, since it can guess a token.

If the cut has reached neither the shard nor this gateway, they cannot tell that the acquisition is ordered. The renewal then restarts the timer, and ends as `unknown`.

## Tests and cost

The last two tests of `sequencer_outage` in the store's simulation failed before the fix. The scenario `renewal-without-slice` catches
`renewal-waits-for-slice` and `renewal-before-cut`. The messages of `renew` have changed.
