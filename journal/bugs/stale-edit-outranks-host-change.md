# An edit in a stale directory outranked a change of host

**Found by** a model that wrote none of the code, reading the fix of [directories that a move left behind](moved-back-directory.md).

**How it showed.** A machine got a new host, and its replicas copied their data there. While no node answered, the operator changed `first_port` in the directory
on the former host. That edit won by the hash of its address, so the old disks counted as current again.

**Cause.** Only `move` advanced a generation by more than an edit does. A change of host outdates directories too.

**Fix.** An edit advances the counter by 1, `--data-moved` by 100, and any start without the data by 10,000. One increment for the last two was rejected,
since a stale `--data-moved` could then win against a `replace`.

**Test.** `new_host_outranks_the_changes_that_would_keep_its_former_directory_valid` in `crates/pavane-runtime/tests/placement_history.rs`.

**Cost.** None.
