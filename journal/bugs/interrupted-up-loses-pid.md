# Ctrl-C during `up` hid a node

**Found by** a model that wrote none of the code, testing reconfiguration. One node kept running after `down`, and each later `up` failed on its port.

**Cause.** The pid file got its name only after the fork.

**Fix.** It has its name before, and the scan of `/proc` finds a node whose file is still empty. [The related entry](pid-of-other-namespace.md)
has the siblings and the cost.

**Test.** `pid_of_another_namespace_is_not_signalled_and_an_empty_pid_file_hides_no_node`.
