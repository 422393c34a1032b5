# Without birth times, an old archive passed for the original files

**Found by** a model that wrote none of the code, testing other platforms.

**How it showed.** On ext4 with 128-byte inodes, an archive of `nodes/` and `markers/` was extracted over the stopped cluster. It served the
old value, and used a position again.

**Cause.** A file's id was its inode number and birth time. Without a birth time it was the number alone, and ext4 gave every recreated file its
previous number.

**Fix.** Where there is no birth time, the id includes the inode's generation (`FS_IOC_GETVERSION`). The progress record has version 2, and
one of version 1 is compared by the old formula, so no disk of 0.4.0 counts as lost. `name_to_handle_at` was rejected: container runtimes
may forbid it, and an id that depends on who reads it would lose good disks. The [renaming of the record](rollback-in-place.md) also
catches an archive that is extracted without deleting anything.

**File systems with neither value**, such as NFSv3. An archive reproduces every attribute there but the change time.

| Option | Against |
|---|---|
| Refuse to start | Also excludes any sandbox or FUSE mount without these attributes |
| Treat the disk as unproven | Every cold start needs `accept-loss` |
| A file handle | It may change at each mount on FUSE, and no NFS server was available to test it |
| **The change time, only on such a file system** | `chown -R`, which some containers run at each start, makes a good disk count as lost. That is a refusal, never a wrong answer |

Records and permits are overwritten in place, so each gets an empty anchor file that is never modified. A superblock is its own anchor. A record
without an anchor keeps its id, so the disks of earlier releases stay current, and their archives stay undetected. A file system with whole seconds
cannot tell an anchor from a copy that is extracted in the second of its creation.
`file_without_a_birth_time_or_a_generation_has_another_id_as_root` extracts an archive with the same inode numbers. No node was run on NFS.

**Test.** `file_with_a_reused_inode_and_no_birth_time_has_another_id_as_root` in `config/disk/file_id.rs` mounts such a file system, and shows both
the old formula's collision and its absence in the new one.

**Cost.** Release 0.4.0 cannot read the new record, and takes the disk for lost.
