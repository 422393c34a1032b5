# `down` returned while `pavane-memory` still used the data directory

**Found by** a model that wrote none of the code, testing service managers and containers.

**How it showed.** With a replica of 1 GB, `down && umount` failed as busy for 0.45 s.

**Cause.** That process keeps the node's working directory and executable until it has freed the memory, and the command waited only for the node.

**Fix.** Each command that ends a node also waits for the `pavane-memory` in its process group. `chdir` would not release the executable.

The first version called `getpgid` for every process, and `rustix` panics on the 0 of a kernel thread. It now reads `/proc/PID/stat`.

**Test.** `stop_waits_for_the_process_that_frees_the_memory_of_a_node` in `signal.rs`.

**Cost.** `down`, `kill` and `restart` take about 0.2 ms more for each MiB of a large replica. The failover does not wait for that.
