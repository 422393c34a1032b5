# Replicas never voted on a machine that had missed a restore

**Found by** a model that wrote none of the code, testing the operator's tools.

**How it showed.** After `replace` moved them back to the repaired machine, every group had two voters of three.

**Cause.** The directories from before the first move had entries that the restore had discarded, so the replicas counted as diverged.

**Fix.** A replica that was moved without its data sets such a log aside, and starts empty. The move has verified that a majority has the data. After `--data-moved` the directory stays, since it may be the only copy.

**Tests.** A restore now [creates a new cluster](../online-backups.md): `directories_of_the_replaced_cluster_do_not_affect_the_restored_one` in `crates/metastore-cli/tests/cluster/restores.rs`.

**Cost.** The replica copies all data, and the old files stay in `outdated-N/` until they are deleted. The fault test refused a first version that called them corrupt.
