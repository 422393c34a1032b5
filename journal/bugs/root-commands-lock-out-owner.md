# Commands that ran as root locked out the cluster's user

**Found by** a model that wrote none of the code, testing the operator's tools.

**How it showed.** After `restore`, `accept-loss`, `init` or `restart` as root, the owner's nodes or commands failed with `Permission denied`.

**Cause.** Those commands created files, or started nodes, as root.

**Fix.** They are refused before any change if `markers/`, which the nodes create, belongs to another user. So are their siblings `up`, `start`, `move`, `replace` and `rollback`.
The owner of the data directory itself says nothing, since containers run as root in mounted directories, so a restore by root to an empty one creates a cluster of root. Changing to that user was rejected: it often cannot read the backup or the build.

**Tests.** `commands_that_create_files_refuse_the_cluster_of_another_user_as_root` in `processes.rs` failed before.

**Cost.** None.
