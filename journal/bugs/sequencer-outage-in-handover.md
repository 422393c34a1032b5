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

## With a lost slice

The sequencer sends a cut to the gateways and its slices to the groups independently. If it stopped in between, an acknowledged transaction stayed prepared at a group, and its keys could not be read there.

A gateway now keeps its last 16,384 commits. While the sequencer is stalled, it asks the groups for their prepared parts and returns their versions. A group answers a read from those parts if all prepared writers of the key have committed.
It does not apply them, since earlier slices may be missing. The test is `sequencer_outage::the_key_of_an_acknowledged_transaction_is_served_although_its_slice_is_lost`, and the scenario `shared-verdict` has a mutation.
Such a read takes about 2.5 s at first, until the probes have found the outage.

**Still open:** that gateway is lost too. `the_key_of_an_acknowledged_transaction_is_served_although_its_gateway_is_lost_too` is expected to fail. The group's state is then that of an undecided transaction.
Acknowledging only once every group has its slice was rejected: in the same fault the key would be as unreadable, and the transaction would also end as `unknown`.
