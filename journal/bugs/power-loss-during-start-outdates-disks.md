# On btrfs, a power loss during a start made intact disks count as lost

**Found by** a model that wrote none of the code, testing the operator's tools.

**How it showed.** The power failed within one sync of `up`. A majority then reported lost data until `accept-loss`, although nothing was missing.

**Cause.** The id of a progress record covers its symbolic link. The record was synced before its directory, so it could outlast the link, and then counted as a copy.

**Fix.** The directory is synced while the record is still empty. A start skips an empty record, and uses the previous one.

**Tests.** `progress_record_stays_empty_until_its_link_is_durable` in `crates/metastore-cli/tests/cluster/failed_starts.rs` failed before.

**Cost.** None: the same two syncs have another order.
