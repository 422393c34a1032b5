# A restored node served an empty log beside its image

**Found by** models that wrote none of the code, testing restores, and sweeping faults over file system calls.

**How it showed.** After `restore` and `up`, the store served 0 of 20 keys and accepted commits, and `restore.image` stayed on the disk. Three triggers led there:

- a kill of the first start between its progress record and its superblock;
- one `EIO` while it read the image's trailer;
- `accept-loss` before the first start.

**Cause.** The directory became current first, and the import was a separate, later decision: only in the state `Active`, only without segments, and only if a function
that turned each error into `false` found the image. Whatever made the directory current in another way skipped it.

**Fix.** No directory becomes current before its import (`config/disk/restore.rs`). The permit is replaced by a record with offset 0 and the time of the restore. That record, or an acceptance,
makes each start import the image again, until the superblock is stored. The image is deleted after that, and before the node serves. Directories that 0.6.0 has left in
any of these states take the same path. If the image vanishes in between, the start fails.

| Rejected | Reason |
|---|---|
| Treat the unfinished record as "uncreated" | The permit is bound or on another machine by then |
| Import before any record | After a crash, a replica without its permit would start on half an import, and then refuse the permit |
| Store the time of the restore in the empty superblock | The permit is bound to the id of that file |
| Take the time from each unfinished record | A replica that has rejoined would count as restored, by the time of an earlier acceptance |

**Siblings.**

- A leftover image was imported once the segments were lost. Now each activation deletes it, and only an acceptance lets it replace a log that has served.
- A crash between the record and the superblock voided an acceptance, yet left the directory current. The acceptance now lasts until the superblock is stored.
- A kind with `allow_lost_disk` started empty beside its image if the permit needed `bootstrap`. It now waits.
- The new sweep found another: after a failed deletion of the previous progress record, the stop renamed that record over the new one, and the directory was lost.

**Tests.** `tests/first_start/` of `pavane-runtime` sweeps a kill and an `EIO` over each file system call of the first start, and as root two kinds of power loss on ext4. It does so for a replica and
for a node with the only copy, with a permit and with an acceptance, and two starts with writes follow each fault. `config/disk/tests/interruptions.rs` has the states that 0.6.0 leaves.

**Cost.** The first start of a restored node writes one more progress record. Each start tries to open the image's two names.
