# A refused `restore` had replaced the certificates

**Found by** a model that wrote none of the code, testing the operator's commands. Without `cluster.json`, the restore of a damaged backup was
refused, but `bin/` and `tls/` were already those of the backup.

**Cause.** A missing manifest meant an empty directory, and both were copied in place before the checks.

**Fix.** They are staged, and installed after all checks and only where they are missing. [The related entry](restore-beside-paused-peers.md) has
the siblings and the cost.

**Test.** `refused_restore_changes_nothing_even_without_the_manifest`.
