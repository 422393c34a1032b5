# A fault schedule revives a node that the operator has stopped

**Found by** a model that wrote none of the code, testing the store's clients.

**How it showed.** The operator killed one replica and paused another. A schedule of `metastore bench` then matched both with `kill` and `pause`,
and its `start:*` and `resume:*` revived them.

**Cause.** `is_applicable` read only the schedule's records, so it took the faults for its own.

**Fix.** A schedule with `kill` or `pause` first reads `pavane cluster status`. Only `wipe` selects a node that was stopped or paused then.

**Siblings.** The status is read once, since a query before each fault would delay it. If the operator and the schedule both stop a node during the run, or both partition it, the fault counts as the schedule's.

**Tests.** `schedule_does_not_undo_the_faults_of_an_operator` in `crates/metastore-cli/tests/cluster/bench.rs` fails without the fix.

**Cost.** One status query of each node before the load.
