# `export` failed on a machine from which a replica had been moved

**Found by** a model that wrote none of the code, testing separate machines.

**How it showed.** It exported that machine's nodes, and then exited with 2 for the directory that the move had left.

**Cause.** Each exported node with a directory here counted as a source.

**Fix.** A directory below the node's `min_data_generation` is skipped if the other sources here belong to another machine than that node, or, without any, if its copy of the manifest names another one.
The first version skipped it without any source, which `directory_whose_replica_has_rejoined_without_its_export_is_not_exported` caught.

**Test.** `export_skips_the_directory_of_a_replica_that_has_left` in `moved_nodes.rs`.

**Cost.** None.
