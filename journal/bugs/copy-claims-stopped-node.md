# A copy of the data directory took the stopped nodes of the original for its own

**Found by** a model that wrote none of the code, testing separate machines.

**How it showed.** The authority was replaced in the copy, for `0 running nodes` and without `--skip-unreachable`. The original's nodes kept the old one.

**Cause.** A pid file and the generation showed that a node starts from a directory, and a copy has both.

**Fix.** A node whose progress record is a copy counts as unreachable, instead of stopped.

**Test.** `copy_of_a_directory_does_not_take_its_nodes_for_stopped` in `certificates.rs`.

**Cost.** `status` reads the record of each stopped node.
