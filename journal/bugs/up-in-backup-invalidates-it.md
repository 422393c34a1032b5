# `up` started nodes inside a backup

**Found by** a model that wrote none of the code, testing the operator's mistakes. They wrote to its files, so `restore` refused it.

**Cause.** A missing `cluster.json` is taken from a node's copy, which a backup has.

**Fix.** The commands refuse a directory with `backup.json` and without `cluster.json`. [The related entry](backup-omits-stopped-group.md) has the
siblings and the cost.

**Test.** `no_command_changes_a_backup`.
