# A second upgrade from 0.3.0 reported every disk as lost

**Found by** a model that wrote none of the code, testing backups.

**How it showed.** After an upgrade, a return to 0.3.0 with its backup, and a second upgrade, nothing served until `accept-loss`.

**Cause.** The progress record of the first upgrade outlived the restore, since 0.3.0 does not know it.

**Fix.** A node ignores the record if its directory has no lineage, was restored after the record's last change, and is the one on which the node last started. The record's format is unchanged. Without the condition on the restore, a refused start of 0.4.0 on an outdated copy would have made that copy current.

**Tests.** `directory_that_a_release_without_progress_records_has_restored_is_current` in `crates/pavane-runtime/src/config/disk_history.rs`, until fe6e1fb6 replaced that code. A downgrade is not supported, and `rollback` now refuses it.

**Cost.** None.
