# `metastore bench` released the leases of other clients

**Found by** a model that wrote none of the code, reading the load generator.

**How it showed.** A run with leases freed a lease that an application had assigned to the storage nodes, and nothing acquired it again.

**Cause.** `release_assigned_leases` has no selection, and a run calls it before and after its load.

**Fix.** A run first scans the leases, and refuses to start if a storage node holds one whose name is not that of a run. If one appears during the load, it releases nothing and says so. A release by name would be a new request. A lease that is assigned, but not held at the instant of the scan, is not seen.

**Tests.** `leases_that_another_client_has_assigned_are_not_released` in `crates/metastore-cli/tests/cluster/bench.rs`.

**Cost.** Two scans of the leases, outside the measured time.
