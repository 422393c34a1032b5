# One damaged field name in a marker stopped every command

**Found by** a model that wrote none of the code, testing the operator's tools.

**How it showed.** After one bit flipped in `markers/shard-0-1.json`, `up`, `backup`, `restore` and `accept-loss` failed for the whole data directory.

**Cause.** [A damaged marker](empty-marker-stops-replica.md) was recognized only if it was no JSON.

**Fix.** A marker of a known version, or of version 0, is also damaged if its fields do not parse. That covers the restore markers too. A later version is still refused.

**Tests.** `damaged_field_name_in_a_marker_stops_no_command` in `crates/metastore-cli/tests/cluster/failed_starts.rs` failed before.

**Cost.** None.
