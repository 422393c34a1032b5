# `issue-machine` refused its own partial output

**Found by** a model that wrote none of the code, testing power losses and full disks.

**How it showed.** After `ENOSPC`, the repetition failed with `is not empty`.

**Cause.** Nothing told partial output from a directory with other keys.

**Fix.** The command first creates `.incomplete`, and deletes it last. A directory with that file is written again. `issue-client` shares the code.
A temporary sibling and a rename were rejected, since the output directory may be a mount point.

**Test.** `interrupted_issuance_can_be_repeated` in `certificates.rs`.

**Cost.** Two syncs.
