# A power loss could destroy a freshly copied directory

**Found by** a model that wrote none of the code, reading the operator's procedures.

**How it showed.** A node starts on files that were just copied, as after `--data-moved`. In an image of its disk taken then, a copied file held only zeros.

**Cause.** Recovery syncs only the last segments, and copying tools sync nothing.

**Fix.** A start on a copy first syncs each of its files and the directory.

**Tests.** `copied_files_outlast_a_power_loss_after_the_start_as_root` in `crates/pavane-runtime/src/config/disk_history.rs`.

**Cost.** That start waits for the disk.
