# A start on a full disk outdated a current directory

**Found by** a model that wrote none of the code, testing the operator's tools.

**How it showed.** A replica that started on a full disk reported `File exists`. If its directory was a current copy, and only the write of `lineage.json` failed, the directory
was outdated at every later start. With a majority, the group reported lost data until `accept-loss`.

**Cause.** After any failure, a replica replayed its whole log, and recorded its start again with the same `DiskHistory`. That already had the lineage id that it had failed to store,
so the second progress record named only ids that were never on the disk.

**Fix.** A failed write of a marker ends the start. The next process reads the markers again, as after a crash. Undoing the change in memory was rejected, since a failed
write may have taken effect, and a repeated sync may succeed without having stored anything. `record_sync`, the other caller, already ends the node.

**Tests.** `current_copies_serve_after_a_start_on_a_full_disk` in `crates/metastore-cli/tests/cluster/failed_starts.rs` failed before, with `its stored data is lost`.

**Cost.** None.
