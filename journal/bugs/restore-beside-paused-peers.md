# `restore` ran beside paused nodes, and changed files before it refused

**Found by** models that wrote none of the code, testing backups and the operator's commands.

| Showed as | Cause | Fix |
|---|---|---|
| A restore beside paused machines was silently undone, and later blocked a plain restart | A node that did not answer counted as stopped | Only a refused connection proves a stop. `--skip-unreachable` is the operator's statement about a dead machine. `backup` keeps its own test, since it needs paused peers |
| Without `cluster.json`, a refused restore had replaced `bin/` and `tls/`, and another cluster's backup passed | A missing manifest meant an empty directory | The nodes' copies and the markers identify the cluster. Both directories are staged, and installed only where they are missing |
| With `nodes/` as a mount point it failed. With `nodes/NAME` as a mount point or link, it moved the replica to the shared disk | It renamed `nodes/` as a whole | It stages and exchanges the files inside each node's directory |
| A backup without its file modes did not start | `fs::copy` keeps the mode | It sets the modes |

The exchange is no longer one rename, so `restore.pending` keeps every node from starting until it has finished. Keeping the rename for plain directories
was rejected: it needs a second code path, and a test for bind mounts that kernels before 5.8 lack.

**Siblings.** `accept-loss` has the same test for stopped nodes. Both compared stale copies of `cluster.json`, and now use the placement that the nodes have recorded.

**Tests.** `backups` in `crates/metastore-cli/tests/cluster`.

**Cost.** With a dead machine, both commands need `--skip-unreachable`.
