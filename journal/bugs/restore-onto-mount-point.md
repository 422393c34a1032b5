# `restore` failed on a mount point, or moved a node off its disk

**Found by** a model that wrote none of the code, testing backups. With `nodes/` as a mount point, the rename failed. With `nodes/NAME` as a mount
point or link, the restored replica was on the shared disk.

**Cause.** The restore renamed `nodes/` as a whole.

**Fix.** It exchanges the files inside each node's directory, under a marker that keeps all nodes from starting. [The related
entry](restore-beside-paused-peers.md) has the siblings and the cost.

**Test.** `restore_keeps_each_node_on_its_disk_and_an_interrupted_one_starts_no_node`.
