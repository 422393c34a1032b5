# `metastore bench` reported violations of a correct store

**Found by** a model that wrote none of the code, testing the clients.

**How it showed.** After a run with more keys or larger groups, correct scans counted as `malformed_response`.

**Cause.** A scan has the prefix of a whole group, and so returned keys of the earlier run. The recorder took each key outside the workload for an error.

**Fix.** It skips such a key if it has the prefix and is in order. Deleting the other keys in the preload was rejected, since the command promises to overwrite only the workload's.

**Tests.** `keys_of_an_earlier_run_are_no_violation` in `crates/metastore-cli/tests/cluster/bench.rs`, which also covers keys with other padding.

**Cost.** One comparison for each scanned key.
