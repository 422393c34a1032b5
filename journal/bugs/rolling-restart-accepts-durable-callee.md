# A rolling restart took a group down with a changed or removed durable procedure

**Found by** a model that wrote none of the code, testing deployments. `restart` accepted an edit of a callee of a durable procedure, and `rollback`
the removal of a durable procedure. Each restarted replica exited once it led.

**Cause.** Only the keyword `durable` counted, and a removal was compared like an addition.

**Fix.** The description of a build follows the call graph, and a removal needs a stop of the cluster. [The related
entry](deployment-strands-durable-message.md) has the siblings and the cost.

**Test.** `callee_of_a_durable_procedure_or_of_a_keyed_call_is_durable` and `durable_procedure_can_be_added_but_not_removed`.

## An added durable procedure

A model found by reading that an old replica exited when it was elected after a new leader had stored an instance of an added procedure.

Such a replica now does not start the role. It reports the procedure as its problem and keeps voting. `is_stopping()` becomes true, so the log transfers the leadership,
and the replica declines later transfers. To the checker, that is a role that takes no step before a failover. A replicated role also keeps the tombstones of a
procedure that its build lacks, since a later leader may need them.

Refusing the rollout was rejected, since the manual promises it. Leading with the unknown frames dormant was rejected, since the collector and keyed calls would miss their references.

**Test.** `old_replica_leaves_the_leadership_to_a_build_that_has_the_stored_procedure` in `protocols/replicated-log/tests/mixed_builds.rs`, which panicked before.

**Cost.** The group does not serve while such an instance is stored and no replica with the new build runs. A start of the role decodes its stored frames twice.
The tombstones of a removed procedure stay.
