# Without the sequencer, keys without an unordered write could not be read

Found by models that wrote none of the code, stopping the sequencer during moves and transactions.

## In a handover

If the sequencer stopped between the release of a shard and the cut of its marker, no group served its reads and renewals. The source gave the shard up at once, but told the target only after that cut.

The leader that has released a shard now answers them, and delays the purge, until it tells the target or answers any group's reconciliation. That state is volatile, so a new leader assumes that the target knows.
Deriving it from the marker's position was rejected: that slice is volatile too, so a new leader would serve stale reads after the target has written.

`sequencer_outage::a_moving_shard_serves_reads_and_renewals` in the simulation got `Unavailable` at `tick_count` 16. Scenario `handover-with-one-reader`, mutation `source-reads-after-the-handover`.

## With equal versions

A shard found a key's unordered entry by the key's version alone. The sequencer numbers transactions and the shard its own commits, so a transaction's key waited for another key's write with the same version.

The shard now notes the highest version that a transaction shares with an unordered entry. Up to that version it also looks for the key among the entry's writes. That costs one binary search for each applied transaction.

`sequencer_outage::an_unordered_write_blocks_no_key_of_a_transaction_with_its_version` failed with `left: Err(Unavailable)`, `right: Ok(())`.

## Still open: a lost slice

The sequencer sends a cut to the gateways and its slices to the groups independently. If it stops in between, an acknowledged transaction stays prepared at a group, and its keys cannot be read there.
The test is `sequencer_outage::the_key_of_an_acknowledged_transaction_is_served_although_its_slice_is_lost`. No answer is wrong.

The group's state is the same as for a transaction that was never decided, so it must learn the verdict from a node that survives. Only the transaction's own gateway gets that verdict, and it keeps none after its response.
Forwarding slices through gateways would cover the case while that gateway runs, and send every decision to it once more. A complete fix acknowledges a transaction only once each of its groups has the slice, which adds a round trip to every one. Neither was built.
