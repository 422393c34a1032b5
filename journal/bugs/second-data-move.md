# Old hosts were no longer told of a move of the data

**Outdated status:** no test on this page is still expected to fail. [Known issues](../../KNOWN_ISSUES.md) lists the open bugs.

**Found by** a model that wrote none of the code, testing reconfiguration.

**How it showed.** After a second `init --data-moved`, or after a new authority, the nodes of the first host started on their copies and served
an overwritten value. The manual also listed the end of the announcements after 30 days.

**Cause.** The manifest kept one former address for each node. The announcer used the current certificate, whose authority the old host did not know.

**Fix.** A node keeps all its former addresses, and stores its certificate at the first start after each move. It announces to every address
with each of them. After 30 days it slows to once in 5 s instead of stopping. Run on the old host, `init --data-moved` also writes the move into the
directories there, and the manual now begins with that step. A warning in `certificates` was rejected, since it would fix nothing.

**What remains, and why.** If the command never runs on the old hosts, and they all start while no moved node can reach them, they have the
files and the messages of an ordinary restart, after which they must serve. `old_hosts_that_no_moved_node_reaches_do_not_serve` is expected to fail.

**Tests.** `first_hosts_are_told_after_a_second_move_a_new_authority_and_thirty_days` and `data_move_is_recorded_in_the_directories_beside_the_command`
in `crates/metastore-cli/tests/cluster/disk_evidence.rs`.

**Cost.** A moved node tries to connect to its former addresses for as long as it exists, and keeps the node key of that time in its directory.
