# Without `RENAME_EXCHANGE`, a crash during an installation left no `bin/`

**Found by** a model, reading the code.

**How it showed.** It was not observed. On NFS, `bin/` was renamed away before the new build took its name, so a service manager found no executable after a crash in between.

**Cause.** No plain rename replaces a directory that has files.

**Fix.** `linked_exchange.rs` turns each file of `bin/` into a symbolic link through `bin/.build`, replaces that one link, and turns them into hard links to the new files.
Each step follows from the files, so the next command continues after any of them.

| Rejected | Reason |
|---|---|
| Rename one file after another | A crash leaves two builds, which refuse each other |
| Make `bin` a link | `rsync -a cluster/bin` would copy the link, and the first conversion has the same gap |

**Test.** `each_step_leaves_a_whole_build_from_which_the_next_command_completes_the_installation` stops after each step. It was not run on NFS.

**Cost.** About two syncs of `bin/` for each file. A file system without links, and a `bin` that is itself a link, keep the two renames.
