# Paused nodes died with the command that had started them

**Found by** a model that wrote none of the code, testing platforms. Nodes that were paused while `restart` still ran were dead after its exit.

**Cause.** They were in its session, so its exit orphaned their process groups, which then get SIGHUP and SIGCONT.

**Fix.** Each node has its own session. Ignoring SIGHUP would still end the pause. [The related entry](pid-of-other-namespace.md) has the siblings
and the cost.

**Test.** `node_has_a_session_of_its_own_and_no_descriptor_of_the_caller`.
