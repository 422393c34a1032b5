# A rollback in place with `markers/` was not detected

**Found by** a model that wrote none of the code, testing backups. The manual listed it as a limit.

**How it showed.** The files of `nodes/` and `markers/` were overwritten with an earlier copy, as `rsync --inplace` does. The cluster served the
older value, and repeated a token and a position.

**Cause.** The progress record kept its name and inode for a whole run, so its earlier contents were as valid as the later ones.

**Fix.** A node renames the record after a sync, at most once a second, and when it stops. A copy then has another name. Putting it back
either leaves the newer record in place, which wins, or creates a file with another id.

| Option | Result |
|---|---|
| Compare the inode's change time with a time in the record | Rejected: `chmod`, a power loss and a file server's clock all change it, and would lose good disks |
| Rename at every sync | Rejected: a journal block for each sync of each node |
| A witness outside the machine | Not built: it is a new component, which can be rolled back too |

**What remains, and why.** If the nodes are killed within a second of the first commit that the copy lacks, no rename may have happened. And
nothing can detect a return of every file system to a snapshot: each node then reads exactly the bytes, inodes and times of a crash at the
moment of the snapshot, and receives the same messages. It must serve after that crash, so it serves here too. Only a client that has
seen more can tell, and [does](../client-witness.md).

The same argument covers machines that all start afresh from the first `cluster.json` on the cluster's first day. Their files are those of
the first start, which must bootstrap. A one-time token would be copied with the directory, and a required `bootstrap` command would be in
the script that rebuilds the machines. `machines_that_all_start_from_the_initial_manifest_bootstrap_no_second_store` shows it, as an expected failure.

**Sibling.** A node's process exited without dropping its storage, so a graceful stop was never recorded, and a current copy counted as lost
after a reboot. It now records the stop explicitly.

**Tests.** `rollback_that_keeps_the_inodes_and_includes_the_markers_is_refused` and `graceful_stop_makes_the_recorded_offset_exact_after_a_reboot` in
`crates/metastore-cli/tests/cluster/disk_evidence.rs`.

**Cost.** One unsynced rename a second on each node that writes; it was not measured on the fleet.
