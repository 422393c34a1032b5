# `backup` omitted a shard, and commands damaged a backup

**Found by** a model that wrote none of the code, testing the operator's mistakes.

| Showed as | Cause | Fix |
|---|---|---|
| With a shard's disk unmounted, `backup` exited with 0, and `restore` then replaced the intact shard with nothing | A node without a directory and a process counted as moved away | It counts as hosted if it has a marker and has never moved, or if its machine's other nodes are here. `restore` refuses a backup without any replica of such a group |
| The same after those nodes had started empty | A fresh log has all its segments | A log that its node has marked as lost does not count, and neither does the leftover of a moved replica |
| `up` in a backup started nodes, which invalidated its checksums | A missing `cluster.json` is taken from a node's copy | No command accepts a directory with `backup.json` and without `cluster.json` |
| `restore DIR --data-dir DIR` deleted the backup's `tls/` and `bin/` | It copied them onto themselves | The same refusal. A backup inside `nodes/` or `restoring/` is refused too |
| `restore` refused a backup from after a `replace` | Both sides used a stale `cluster.json` | Both [add the recorded placements](restore-beside-paused-peers.md) |

**Tests.** `backup_without_the_data_of_a_group_is_neither_written_nor_restored` and `no_command_changes_a_backup`.

**Cost.** The backup of a machine fails while its only replica of a group copies a lost log.
