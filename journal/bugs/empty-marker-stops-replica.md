# An empty marker made a replica exit at each start

**Found by** a model that wrote none of the code, testing disks.

**How it showed.** With an empty `markers/NAME.json`, a replica exited with a parse error instead of rejoining. The other replicas of its group in
that data directory read the file too.

**Cause.** Every error of a marker was fatal.

**Fix.** A storage marker that does not parse counts as one of a node that has voted, which is the most that it could have said. Taking it for
absent was rejected, since an emptied directory could then bootstrap. A damaged `restore.json`, the sibling, applies to no start. An unknown
version is still refused.

**Test.** `damaged_markers_stop_no_replica_and_hide_no_loss` in `crates/metastore-cli/tests/cluster/disk_evidence.rs`.

**Cost.** None.
