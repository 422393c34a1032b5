# Without the sequencer, an imported key waited for another key's write

Found by a model that wrote none of the code, reviewing the fixes of moves.

## Symptom and cause

The sequencer stopped between a release and its arrival at the target, which had 20 puts without positions. Then 20 keys of the moved shard got 503 until the sequencer
returned. `get_required_count` finds a key's unordered entry by its version, and compares the keys only up to `max_shared_version`. Transactions raised that, but imports did not.

## Fix

`end_import` raises it to the source's version. A new leader of a group that has taken part in a move compares the keys for all entries that it restores.

## Tests and cost

In the simulation's `moves/outages.rs`, `an_unordered_write_blocks_no_imported_key_with_its_version` and
`a_new_leader_serves_imported_keys_with_the_versions_of_unordered_writes` got `Err(Unavailable)` for an imported key. A read of such a version decodes one entry of the log.
The scenario `imported-version` has a mutation.
