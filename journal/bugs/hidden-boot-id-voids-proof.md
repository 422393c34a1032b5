# Without `/proc/sys`, no restart proof was accepted

**Found by** a model that wrote none of the code, running nodes under systemd's `ProcSubset=pid`.

**How it showed.** A replica restarted beside a dead one, and its group had no leader until that one returned. No log line said why.

**Cause.** A proof counts only in the boot that wrote it, and the boot id was unreadable. For the same reason, a permit that was issued there seemed to belong to every later boot.

**Fix.** Without the kernel's id, a boot is identified by the tmpfs at `/dev/shm`: its file system id and the birth time of its root. No boot shares that mount with another. If it has no birth time, as before Linux 5.18, the node warns.

| Rejected | Because |
|---|---|
| Only a warning | The group would still stop |
| The wall clock minus the uptime | It moves with each step of the clock |
| The times of `/proc` | systemd mounts a new one at each start of the service |

**Test.** `restarted_replica_votes_although_it_cannot_read_the_boot_id` in `crates/metastore-cli/tests/cluster/absent_replicas.rs`.

**Cost.** The first start after the restriction is added or removed counts as one after a reboot.
