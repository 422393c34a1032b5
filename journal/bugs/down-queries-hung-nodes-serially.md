# `down` waited for hung nodes one after another

**Found by** a model that wrote none of the code, testing the [fix that waits for a rewrite](stop-kills-rewrite-of-only-copy.md).

**How it showed.** Nine nodes whose reads hung were killed 55 s after SIGTERM, instead of 15 s.

**Cause.** `stop_nodes` asked each late node for its `rewrite_progress` in turn. That took 5 s for each node that did not answer, and 60 s for each stalled rewrite.

**Fix.** It waits for each late node in a thread of its own. Those nine nodes are killed after 15 s.

**Test.** `down_waits_for_all_late_nodes_concurrently` in `crates/metastore-cli/tests/cluster/damaged_logs.rs` holds the syncs of four only copies until `down` has reported all four rewrites.
Before the fix, it gave up on the first node before it reported the second.

**Cost.** One thread for each node that outlasts its timeout.
