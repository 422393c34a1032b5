# Suspicions about the log, and their results

| Suspicion | Result | Evidence |
|---|---|---|
| A rollback that includes memory keeps its epoch | True, and no node can detect it | Argument below |
| Damage on two replicas stops a shard with default parameters | True. [Fixed](bugs/latent-damage.md) if the third is current | Four commits, one changed byte on each of two replicas, and a cold start |
| A kill during the start after `accept-loss` needs the command again | True, as the manual says: it applies to one start. The group refuses, and loses nothing. An acceptance that [outlived its start](bugs/accept-loss-outlives-its-start.md) lost data | Reading `DiskHistory::load` |
| A group of two never repairs a damaged log | True for an unreadable log; other damage took 20 restarts. [Fixed](bugs/latent-damage.md) | `replica_of_a_group_of_two_replaces_an_unreadable_log` |
| A diverged replica stays so until it restarts | True, and intended. Each remedy in its message stops the group. If it voted meanwhile, the older history would win again | Reading `learn_generations` |
| A follower is reset repeatedly under commits of 4 MiB | Not reproduced in the simulation, with syncs ten times as slow as the leader's. A follower that copies less than its leader writes must fall behind | `follower_catches_up_while_large_commits_compact_the_log` |

## A rollback of memory

If snapshots of all running machines are resumed, each process has the memory, files and messages that it had after a pause of the same length. The store must serve
after a pause, so it serves here, in the same epoch, and repeats positions and tokens. A client's watermark shows the loss only until the new history has as many cuts.

Beginning an epoch after each jump of the wall clock was rejected. A resumed guest may serve before its clock is corrected, and each step of a clock would stop all commits
until every shard has answered. Restarting the nodes after such a rollback, before any client connects, begins an epoch and raises the tokens.
