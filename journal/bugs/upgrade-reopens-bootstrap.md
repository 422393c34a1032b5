# The first start after an upgrade from 0.2.0 could serve an empty store

**Found by** a model that wrote none of the code, testing the operator's tools.

**How it showed.** `init` ran on the data of 0.2.0, and the disk of `nodes/` was not mounted at the next `up`. An acknowledged key read as absent, and the real disk then counted as lost.

**Cause.** That release wrote no markers, and `init` gave its manifest a new deadline of 24 hours for the bootstrap.

**Fix.** A manifest without a deadline keeps none, and its groups count as bootstrapped. Recording the groups with local logs was rejected, since `init` may run in a directory without nodes.

**Tests.** `cluster_of_a_release_without_deadlines_counts_as_bootstrapped` in `crates/pavane-runtime/src/config/bootstrap.rs` failed before.

**Cost.** A cluster that 0.3.0 or an earlier release created, and that has never started, needs `accept-loss` or a new data directory.
