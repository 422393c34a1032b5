# The first process of a container discarded a SIGTERM during its recovery

**Found by** a model that wrote none of the code, testing service managers and containers.

**How it showed.** The node completed its recovery, and still served 30 s after the signal.

**Cause.** It relied on the default action until the recovery had ended, and process 1 of a PID namespace has none.

**Fix.** A handler exits with 0 from the parsing of the arguments to the end of the recovery.

**Test.** `sigterm_during_the_recovery_ends_a_node_with_0` in `processes.rs`. It needs no namespace, since only a handler gives that exit code.

**Cost.** None.
