# `move`, `replace` and `restart` counted replicas that could not carry their group

**Found by** a model that wrote none of the code, testing operations on separate machines.

**How it showed.**

| Trigger | Result |
|---|---|
| After a power loss, `b` reported a damaged entry that only the late machine `a` had intact | `replace a` was accepted, and outdated the last copy of a commit |
| The file system of one follower hung | `status` said that all nodes served. `move` of the other follower stopped the store |
| The command had no route to the voter that it replaced, and another replica was rejoining | It took the voter for dead, and stopped a serving group |

**Cause.** The commands believed each replica's `is_voting`. Nothing touched a disk, nothing read `log_damaged_entries`, and the fallback for a group without a
majority took "has not answered this command" for "dead".

**Fix.** Under its locks, a command sends `ProbeDisk` to the answering replicas. Each rewrites and syncs one small file on a thread of its own, and answers with a proof once that sync
and the log's earlier write have ended. `describe_exclusion` in majority.rs is the one predicate: a replica without a proof, or with damage, counts neither as a voter nor as a surviving disk.
That also holds for `init` with new addresses. The fallback is refused if any replica has a leader, or gets an answer from the replaced one. No replica is emptied while another one reports that the group is behind or has diverged. A node reports a write that has
been pending for 10 s, and `status` does not advise `replace` beside damage or a leader.

| Rejected | Reason |
|---|---|
| Only report a pending write | An idle witness has none |
| Sync on the event loop | A node with a hung disk would stop answering, and a leader needs no disk to lead |
| Make the pending write a problem for backups too | A leader with a stalled disk still commits |

**Tests.** The first five of `move_guards.rs` in `metastore-cli`.

**Cost.** One synced file on each replica of the affected groups, for each command or restarted node. A command waits 10 s for a replica with a hung disk, also if it moves that one.
A group in which no majority is free of damage allows no planned stop.

**Open.** Damage that no read or scrub has found yet is unknown to the command. The command recognizes a reported rollback by its wording.
