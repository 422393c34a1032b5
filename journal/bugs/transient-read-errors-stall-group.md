# Read errors on all replicas stopped a group for minutes after they had ended

**Found by** the fault test, in the first run of its failing reads.

**How it showed.** All replicas of a shard started while each read of a segment failed, so they took all 5,000 entries for damaged. The errors ended within a second. After two minutes the group still had no leader.

**Cause.** No replica supplies an entry that it takes for damaged, so each request ran into its timeout of 1.5 s. Only then did the replica read its own copies again, and only those 64.

**Fix.** Once such a read has succeeded, the replica reads its other damaged entries before it asks for them, up to the first read that fails.

| Rejected | Reason |
|---|---|
| Read the own copy before each request | A bad sector can block the node for seconds at each read |

**Tests.** `group_serves_soon_after_read_errors_on_all_replicas`, `machine_faults_preserve_the_guarantees`, and the scenario `transient-damage-1` with its mutation.

**Cost.** If only some errors were transient, one blocking read of a bad sector after each timeout that repairs an entry.
