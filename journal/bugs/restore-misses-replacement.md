# A restore did not follow a `replace` that another directory had made

**Found by** models that wrote none of the code, testing backups.

| Result | Cause | Fix |
|---|---|---|
| An in-place restore in the operator's directory put replicas on the dead machine | Only running nodes told that directory of the move | The backup's placement is merged into the manifest of the same cluster |
| A backup from a machine restored to a cluster that did not list the new machine, so `issue-machine` refused it | A placement has nodes, not machines | The restore adds the machines that its nodes name |

**Test.** `restore_follows_a_replacement_that_another_directory_has_made`.

**Cost.** None.
