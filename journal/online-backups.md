# Backups go through the protocol

**Problem.** A backup copied the files of each machine while its nodes were stopped by a signal, and a restore copied them back under the same cluster id.
The command had to guess from directories which copy was current, and most of its bugs were wrong guesses: a moved replica, a stale manifest, a machine that missed a restore.

**Decision.** One command asks the running nodes. It [holds](../docs/internals/replicated-log.md#backups) every durable role, records each last committed entry, and streams one copy of the entries up to it.
A restore creates a cluster with a new id, whose nodes import an image under the usual permits. No directory of the original can then join it.

| Question | Chosen | Rejected |
|---|---|---|
| How to hold a group | The leader withholds the commit of its rounds. Outputs already wait for a commit, so nothing leaves the role | Pausing the role and committing its last batch: a further round, and a new state in every role |
| How to know that the holds overlapped | Every confirmation is sent after the last hold has begun, and needs a majority round in the hold's term | Comparing clocks |
| How to end a hold | The confirmation ends it, and so does a timer | A third request, which doubles the delay |
| How to hold unreplicated data | The runtime starts no write to the log, behind which outputs wait | A request in each protocol |
| How to restore on several machines | `bootstrap` uploads each image with its permit | A restore on each machine, which can be omitted or given another backup |

**Result.** The `small` topology and workload (625,000 keys), 3,000 commits and 9,000 reads per second, one follower of each group killed. Three alternating runs on one
32-core AMD EPYC machine with a load average of 42 to 67 from other work. No run had a failed commit or a wrong answer.

| | Longest commit | Hold or pause | Command | Data |
|---|---|---|---|---|
| No backup | 97 to 172 ms | | | |
| 0.5.0 | 253 to 392 ms | 226 to 350 ms | 5.1 to 6.8 s | 794 to 805 MiB |
| Through the protocol | 73 to 147 ms | 10 to 29 ms | 1.8 to 2.3 s | 163 MiB |

This is the best case of 0.5.0. On several machines its pause lasted until an operator had run three commands on each.

**Wrong guess.** The first monitor of the scenario `hold-3` forbade every acknowledgement during a confirmed hold. The checker showed a deposed leader's late acknowledgement of an
entry that the backup contains, which is harmless.

**Cost.** A stopped cluster has no backup. The log keeps its comparison of restored replicas, because a backup of 0.5.0 or earlier has one log for each.
