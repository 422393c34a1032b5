# A former host with another address trusted the directory that was left there

**Found by** a model that wrote none of the code, reading the fix of [directories that a move left behind](moved-back-directory.md).

**How it showed.** The data moved to a second host, and then back to the first, which now had another address. The operator passed `--data-moved` but did not
copy `nodes/`, and the first host served its old state.

**Cause.** A second data move outdated the first one's directories only if the new host was spelled like a former one.

**Fix.** It now always does, with one exception that needs evidence: `init` runs beside a directory that has not started since the previous move, and that is not
the one left on the new host. That is the correction of a mistyped host. Having no exception was rejected, since a typing error would need `accept-loss`.

**Tests.** `hosts_that_return_do_not_serve_the_directories_that_were_left_there` and `mistyped_host_of_a_data_move_can_be_corrected_beside_the_moved_directory` in
`crates/metastore-cli/tests/cluster/moved_nodes.rs`.

**Cost.** Correcting the host in a directory without the nodes' data needs `accept-loss`, which then loses nothing.
