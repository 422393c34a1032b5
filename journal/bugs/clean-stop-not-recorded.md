# A graceful stop was never recorded

**Found by** a model that wrote none of the code, testing backups.

**How it showed.** After `down` and a reboot, a current copy of `nodes/` counted as lost.

**Cause.** The progress record was marked as final in `Drop`, and a node's process exits without freeing its state.

**Fix.** The process records the stop before it exits. Dropping the whole server was rejected, since freeing a large state is slow. Embedded
nodes drop it, and were not affected.

**Test.** `graceful_stop_makes_the_recorded_offset_exact_after_a_reboot` in `crates/metastore-cli/tests/cluster/disk_evidence.rs`.

**Cost.** None.
