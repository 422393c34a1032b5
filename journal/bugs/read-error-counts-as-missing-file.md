# A failed read counted as a missing file

**Found by** a model that wrote none of the code, sweeping `EIO` and kills over file system calls.

| How it showed | Cause |
|---|---|
| An in-place `restore` exited with 0, and left the old logs beside the new manifest | A failed listing of `nodes/` counted as an empty one |
| One failed read in the first start on data of 0.5.0 made the directory lost for good | `lineage.json` counted as damaged, and the refusal replaced it with a superblock |
| After a crash in that start, a replica forgot the restore of 0.5.0, and its group never served | The unfinished record already had the time of the restore, so `restore.json` counted as used |

**Fix.** Only `NotFound` means absent (`config/files.rs`). That now holds for the files of earlier releases, progress records, permits, the ids of files, the manifest's version,
the listings of `nodes/`, `markers/` and `permits/`, and the logs of an old backup. The time in a record does not count as used while that record describes
an unfinished activation of the same directory.

| Rejected | Reason |
|---|---|
| Store the time of the restore only after the superblock | A [restored node](restored-node-skips-its-image.md) needs it in the unfinished record |

**Regressions.** A model that reviewed the fix found two for users other than root: `init` failed on `nodes/lost+found`, and a restored node failed to sync the unreadable parent of its linked directory.
Both are now skipped, and each has a test in `config/disk/tests/interruptions.rs`.

**Tests.** `unreadable_file_of_an_earlier_release_fails_the_start`, `interrupted_upgrade_keeps_the_restore_or_acceptance_of_the_earlier_release`, the sweeps of `tests/first_start/`,
and `unreadable_directory_is_an_error` for `restore`.

**Cost.** A node exits with 1 on an unreadable progress record, where a replica used to rejoin. A record that root writes now gets the owner of its directory.
