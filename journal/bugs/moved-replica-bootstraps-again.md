# A moved replica voted for a second bootstrap

**Found by** a model that wrote none of the code, testing the operator's tools.

**How it showed.** On a cluster's first day, a dead replica was moved to a machine whose `cluster.json` predated the first start. The other two
machines were rebuilt from the initial directory. An empty store served.

**Cause.** The move had proved that the group had data, but recorded that nowhere unless a replica was voting at the time.

**Fix.** A group counts as bootstrapped if any of its replicas has a [`min_data_generation`](moved-back-directory.md). Only a command that has
seen a majority with data sets it. Sending `bootstrapped_groups` to the command was rejected: it would reach that directory only, whereas the
entry reaches every copy of the manifest that knows of the move.

**Test.** `moved_replica_proves_the_bootstrap_to_machines_with_the_initial_manifest` in `crates/metastore-cli/tests/cluster/moved_nodes.rs`.

**Cost.** None.
