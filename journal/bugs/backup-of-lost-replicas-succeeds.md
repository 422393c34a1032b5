# `backup` succeeded on replicas that reported lost data

**Found by** a model that wrote none of the code, testing the operator's tools.

**How it showed.** `nodes/` and `markers/` were lost together. The nodes started and reported that. `backup` exited with 0, without any acknowledged commit.

**Cause.** `has_lost_log` read the file `incomplete` only if the marker showed a vote, and the new markers showed none.

**Fix.** That file also counts while the replica has no progress record. A new replica of a new group records from its start, and one on a lost disk only once it votes.
Using `bootstrapped_groups` was rejected, since a `cluster.json` from before the first start lacks it.

**Tests.** `backup_fails_on_replicas_that_have_lost_their_markers_too` in `crates/metastore-cli/tests/cluster/backups.rs` failed before.

**Cost.** `backup` also fails on a machine whose moved replica has not caught up.
