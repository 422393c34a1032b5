# While another program holds a node's port, `init` refuses a new `first_port`

**Open. Found by** a model that wrote none of the code, testing other fixes.

**Cause.** `NodeReport::has_process` takes any listener on this host for a paused node.

**Proposed fix.** Use the lock of the node's directory.

**Test.** `tests/known-bugs/recovery/taken-port-cannot-be-changed` is expected to fail.
