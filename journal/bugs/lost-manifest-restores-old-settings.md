# A lost `cluster.json` came back with old settings

**Found by** a model that wrote none of the code, testing reconfiguration.

**How it showed.** A replica had left a machine, which then got new settings and lost its `cluster.json`. After `up`, `allow_fault_injection` was on again.

**Cause.** `up` took the first copy in the listing of `nodes/`, which was that of the moved replica.

**Fix.** It takes the last written copy among the nodes that have not left. The time alone was rejected, since a copy of the directory changes it.

**Siblings.** The placements in those directories are merged by generation, so their order does not matter.

**Test.** `lost_manifest_is_not_restored_from_a_node_that_has_left` in `crates/metastore-cli/tests/cluster/stale_manifests.rs`.

**Cost.** None.
