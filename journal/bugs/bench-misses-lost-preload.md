# `bench` exited with 0 although the store lost commits of the preload

**Found by** a model that wrote none of the code, with a proxy that acknowledged three commits and dropped them.

**Cause.** If the log had not grown by exactly the preload's commits, `bench` assumed that other clients had committed, and adopted whatever it read.

**Fix.** It keeps the acknowledged states. A key that it then reads in an earlier state is a `lost_commit`, unless the log has a later deletion. Following the log from the preload's start would have needed no new code, but a large preload
exceeds the retention. The log is read only if a key is missing.

**Tests.** `crates/metastore-cli/tests/cluster/bench_preload.rs`, with a lost commit and with another client's commit.

**Cost.** None without other clients.
