# A restart evaluated conditions before `on start`

**Found by** a model that wrote none of the code, testing the projection.

**Symptom.** A durable frame waited on a volatile index that `on start` rebuilds. Each start of the node panicked, once for each
waiting instance.

**Cause.** Restoring a frame also evaluated its `wait` and `scope` conditions, and preceded the `on start` procedures.

**Fix.** The conditions of restored frames are first evaluated after those procedures' first steps. Running `on start` first was
rejected: it must be able to join a stored keyed instance.

**Siblings.** Restoring runs no other code of a frame. The checker starts a role through the same function.

**Tests.** `a_restart_evaluates_conditions_after_on_start`.

**Cost.** None.
