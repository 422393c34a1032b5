# `down` killed unrelated processes

**Found by** a model that wrote none of the code, testing containers. `up` ran in a PID namespace and `down` outside it. `down` killed seven
unrelated processes, left all nodes running, and exited with 0.

**Cause.** A locked pid file counted as proof that the pid in it was the holder's. The lock is visible in every namespace, the pid in one.

**Fix.** A process counts as a node only if `/proc` shows the pid file as its standard input. The path in `/proc` comes from the pidfd, since
`/proc` may belong to an outer namespace. Otherwise the scan of `/proc` decides, which finds a container's nodes from the host. A lock without a
visible holder is a third state: `status` shows `unreachable`, and other commands fail after 3 s. They wait because an exiting process leaves `/proc`
before it releases its locks. `/proc/locks` was rejected: it names the process that took the lock, which is `up`.

**Siblings.**

| Mistake | Fix |
|---|---|
| `down`, `kill` and `pause` took a node of a service manager for stopped | They test the lock of `nodes/NAME`. `status` does not, since the test can make a concurrent start fail |
| `status` printed the pid of the node's own namespace | It prefers the one that it has verified |
| Ctrl-C between the fork and the rename of the pid file hid a node | The file has its name before the fork, and the scan finds a node whose file is empty |
| The exit of `restart` sent SIGHUP to paused nodes, as members of an orphaned process group | Each node has its own session |
| Nodes kept the caller's descriptors, such as the lock of `flock` | The command marks inherited descriptors close-on-exec |
| `pause` and `resume` did nothing if one named node was stopped | They skip it, and default to all running nodes |

**Tests.** `processes` in `crates/metastore-cli/tests/cluster`. It overwrites the locked pid files, so it needs no namespace.

**Cost.** `down` exits with 2, after it has stopped the other nodes, if an embedded or separately started node uses the data directory. The command has two `unsafe` calls.
