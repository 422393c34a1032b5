# A rolling restart took a group down with a changed or removed durable procedure

**Found by** a model that wrote none of the code, testing deployments. `restart` accepted an edit of a callee of a durable procedure, and `rollback`
the removal of a durable procedure. Each restarted replica exited once it led.

**Cause.** Only the keyword `durable` counted, and a removal was compared like an addition.

**Fix.** The description of a build follows the call graph, and a removal needs a stop of the cluster. [The related
entry](bug-deployment-strands-durable-message.md) has the siblings and the cost.

**Test.** `callee_of_a_durable_procedure_or_of_a_keyed_call_is_durable` and `durable_procedure_can_be_added_but_not_removed`.
