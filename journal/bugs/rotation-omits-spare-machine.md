# A change of the certificates silently disabled a machine without nodes

**Found by** a model that wrote none of the code, on processes.

**How it showed.** After the replacement of the authority, `move` to a spare machine ended a healthy replica. `up` there could not connect to learn of the move, started no node, and exited with 0.

**Cause.** New certificates travel through the running nodes. Nothing recorded that a machine had none, and `up` took the failure of all queries for a cluster without moves.

**Fix.** Each change names the machines without nodes, and marks them in `outdated-machines/` before it takes effect. `move` and `replace` refuse a marked machine until `issue-machine`.
`up` fails if it has no node to start, and the running nodes refuse its certificates.

Refusing the change itself was rejected. `issue-machine` can only follow it, and `--skip-unreachable` would then become a habit.

**Test.** `machine_without_nodes_gets_none_until_it_has_the_changed_certificates` in `crates/metastore-cli/tests/cluster/certificates.rs`.

**What remains.** Only the directory that made the change has the marks, and none are written under the operator's own authority. There, the failure of `up` reports the cause.
