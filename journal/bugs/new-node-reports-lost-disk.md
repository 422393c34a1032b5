# A new node with `allow_lost_disk` starts with a lost disk before `bootstrap`

**Open. Found by** a model, looking for the siblings of [a bug in restores](backup-and-restore-drop-only-copies.md).

**How it shows.** In a new cluster on several machines, such a node serves before its permit arrives, with `has_lost_disk`. If it writes meanwhile, it never starts as a new one. No data is lost, since it has had none.

**Cause.** Its directory is empty, and its machine has the first `cluster.json`. After a reimage with that file, it has exactly the same files, and the setting promises that it serves.
If all machines are reimaged, it also gets the same messages. So a node cannot wait in the first case and serve in the second.

| Considered | Reason against it |
|---|---|
| List the new nodes in `cluster.json`, as a restore does | A node on a temporary disk, whose image has the first file, would never return. That is the main use of the setting |
| Wait until a peer has a current directory | The nodes would refuse after the loss of all disks, and a machine that starts late would still report a loss |

**Test.** `new_node_that_allows_a_lost_disk_waits_for_its_permit` is expected to fail.
