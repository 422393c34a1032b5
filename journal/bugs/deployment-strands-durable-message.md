# Deployments that stranded durable work

**Found by** models that wrote none of the code, testing projections and deployments.

| Showed as | Cause | Fix |
|---|---|---|
| After an edit of a durable procedure, an acknowledged transfer was debited and never credited, and every node served | The sender's frame had ended, and a start verified only frames | It also verifies the version of each unacknowledged message. The status has `has_durable_work` |
| A rolling restart accepted an edit of a plain procedure inside a durable instance, and each new leader exited. `move` abandoned such frames | A procedure counted as stored only by its keyword | `ProcedureInfo::callees` gives the call graph. Whatever a durable procedure or a keyed call reaches is stored |
| A rolling rollback removed a durable procedure, with the same result | The comparison was symmetric, so a removal passed like an addition | A build that lacks a stored procedure of a running one needs a stop of the cluster |
| A rolling restart accepted an edit of a caller with several names and no message of its own | Only receives counted | Several names count like messages |

Counting every callable procedure as stored would need no call graph, but would forbid most rolling restarts. Refusing a removal only while an
instance exists was rejected, since an old node can start one during the rollout.

A node cannot deliver the stranded message itself: its payload and its receive belong to the old version.

**Siblings.** During the rollout of an added durable procedure, an old replica exited when it became leader. That has [its own fix](rolling-restart-accepts-durable-callee.md#an-added-durable-procedure).

**Tests.** `an_unacknowledged_message_of_a_changed_procedure_is_refused` in `crates/pavane/tests/language/versions.rs`, and the unit tests of `build_description.rs`.

**Cost.** A start reads the headers of the unacknowledged messages once. A directory that already has a stranded message needs a build with that version of its procedure.
