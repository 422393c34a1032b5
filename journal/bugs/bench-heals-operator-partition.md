# A fault schedule heals the operator's partition

**Outdated status:** no test on this page is still expected to fail. [Known issues](../../KNOWN_ISSUES.md) lists the open bugs.

**Open.**

**Found by** a model that wrote none of the code, testing [the fix for stopped nodes](bench-undoes-operator-fault.md).

**How it showed.** The operator partitioned a node. A schedule of `metastore bench` partitioned the same node, and its `heal` ended both faults.
Its `resume` likewise ended a pause that the operator had made during the run, before the schedule's own.

**Cause.** A node has one partition, which each request replaces, and its status does not report it. The schedule reads the status only before the run.

**Proposed fix, not tried.** Let a node return its previous partition, and `kill` and `pause` the nodes that they have changed.

**Tests.** `schedule_does_not_heal_the_partition_of_an_operator` in `crates/metastore-cli/tests/cluster/bench.rs` is expected to fail.
