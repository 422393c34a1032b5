# The backup of several machines failed while a replica was down

**Found by** a model that wrote none of the code, testing the operator's commands. `pause $(ls data/nodes)` paused nothing if one of those nodes was
stopped or had moved away.

**Cause.** `pause` and `resume` required every named node to run.

**Fix.** They skip such nodes with a warning, and default to all that run. [The related entry](pid-of-other-namespace.md) has the siblings and the
cost.

**Test.** `pause_and_resume_skip_stopped_nodes`.
