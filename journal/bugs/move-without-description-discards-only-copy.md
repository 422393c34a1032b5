# `move` without local executables discarded the only copy of a node's data

**Found by** a model that wrote none of the code, testing the operator's procedures.

**How it showed.** A durable kind had `replicas = 3` and no replicated role. `replace` in a directory without `bin/` moved one of its nodes. The old process logged that its directory
could be deleted, and the successor served without data.

**Cause.** The command asked only the local executable whether a group replicates its data, and assumed so without an answer. Executables for another platform give none either.

**Fix.** It also uses the descriptions of the running nodes. All descriptions of the kind must show that the data is replicated, or that there is none, and at least one must exist.

**Siblings.** `init` with a new `host` had the same check, and has the same fix. `init --data-moved` had [a similar bug](data-move-without-description-serves-empty.md).

**Test.** `only_copy_of_data_is_not_moved_without_a_local_description` in `crates/pavane-cli/tests/commands/running_builds.rs` failed before the fix.

**Cost.** None.
