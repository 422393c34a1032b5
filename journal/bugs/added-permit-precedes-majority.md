# An added node could start before a majority had stored its addition, and an unreadable `placement` counted as missing

**Found by** a model that wrote none of the code, reading it.

**How it showed.** Only in the tests below. A stale manifest could add such a node a second time after the loss of its disk, with a new permit.
And after a read error, a command or a start took a moved node's directory for one of generation 0, and then overwrote the record.

**Cause.** `init` issued the permit first, and ignored the nodes that failed to store the addition. `PlacementRecord::load` turned each error into `None`.

**Fix.** The permit is pending, and cannot be granted, until a majority of the earlier durable nodes has stored the addition. A repeated `init` or `up` completes that.
The error of an unreadable record now ends the node's start, and each command that decides by it. `status` and `down` still work, and a damaged record is still supplied by the peers.

**Tests.** `added_node_uses_its_permit_only_after_a_majority_has_stored_the_addition`, and `unreadable_file_of_an_earlier_release_fails_the_start`, which failed with "placement".

**Cost.** One more sync, and at most one more round, in an `init` that adds durable nodes. A node with a bad sector in `placement` starts only after that file is deleted.
