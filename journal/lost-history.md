# Detecting lost and older history

## Problem

On 5927815, a shard or sequencer whose directories were all emptied served as a new group and acknowledged position 1 again. Copies
from different times gave 503 for ever while status said that all nodes served, and a restore repeated fencing tokens.

## Bootstrapping once

An empty directory cannot say whether it was ever full, so the evidence must lie elsewhere.

| Option | Verdict |
|---|---|
| A permit that `init` creates and the first start consumes | Rejected. The documented setup copies only `cluster.json` and `tls/` to other machines |
| A flag in `cluster.json` | Rejected. Each machine has its own copy, and nodes under a service manager never pass through the command |
| A marker for each node beside `nodes/`, written after its first sync | Chosen. One surviving marker suffices, because `recover` needs every replica |

The log copies the fact into a durable field. Otherwise an emptied replica would store a term from a pre-vote, restart, and look like one
whose first start was interrupted.

## Knowing that a disk is outdated

Release 0.3.0 still lost commits without an error. Two emptied replicas elected a stale third, because only an empty *winner* was refused.
Directories that were copied back from one instant served the older state. The rule is now that of quorum intersection: fewer than a
majority may have lost disks. The flag lasts until the replica votes; clearing it at the first copied entry lets a partial log vouch for commits.

| Evidence that a directory is outdated | Verdict |
|---|---|
| Every copy is outdated (inode and change time) | Rejected. Putting the current directory back is the documented remedy, and `chown -R` would stop a cluster |
| The id of the last start | Rejected. It misses a copy of a running node, such as a snapshot |
| The log's end, written at a clean stop | Rejected. After SIGKILL no copy could be shown to be current |
| The log's end, written without a sync after each sync | Chosen. One `pwrite` of 77 bytes for each sync; its cost was not measured. It is exact within one boot, and a lower bound after that |

The first scenarios let three mutations of this rule survive. Invariants on states miss a commit that every replica has forgotten, and a read
needs a catch-up before it can answer. A monitor that relates the response to the next election does not. A replaced replica also needs
a second `recover`, since it refuses candidates that lack its generation.

A record that is copied with the directory is as old as the directory, so it holds its own inode and creation time. `cp -a` over existing
files keeps both, so each start uses a new file name and the highest one counts.

## Keeping newer data

A group that has recovered from rolled-back file systems has a later term than a replica with the real data, and Raft overwrites that replica.

| Guard | Verdict |
|---|---|
| The command refuses to start the replica | Removed. A service manager bypassed it |
| Ignore a leader whose role reports a problem | Rejected. A new leader reports none until its role starts, and other protocols report none at all |
| Store the commit index | Rejected. It adds a write to each round and a field to every checked state |
| Derive it: an entry followed by one of the same term is committed | Chosen. It adds no state, but cannot vouch for the last entry |

This relies on one uncommitted batch at a time; `failover-3` fails if an uncommitted entry counts as committed. Both histories would also
continue with the same next term, and their entries would match silently, so a recovery raises the term to the Unix time.

Such terms also show whether a log precedes a restore. A restore on two of three machines was silently undone by the third's longer log;
`recover` now refuses that without a further stored field. The checker has no restore times, so only a test on real processes covers this rule.

## Fresh directories and old hosts

With `markers/` deleted too, only `cluster.json` remains, so nodes and commands now record each bootstrap there after all. A copy from before the
first start is identical to first use. An explicit command on each machine, like `tigerbeetle format`, would separate the two, but adds a step to
every documented setup. The manifest permits a bootstrap for 24 hours instead.

The directories that `--data-moved` leaves behind are likewise unchanged, and the command cannot reach a stopped host's disk. The moved nodes
announce the placement to their old addresses. That leaves up to 250 ms, or the length of a partition.

## When to compare

| Option | Verdict |
|---|---|
| Compare counts in ordinary reports | Unsound. An old shard answers reads without reporting, and hides the gap by appending |
| Compare at every start of a role | Sound, but a sequencer needs every shard, so one dead shard and a failover would stop the store. It also adds rounds to each failover |
| Compare only after `recover` | Chosen. Without `recover` the log is safe whatever happens to disks, so a failover needs nothing |

The leader of a recovery can die before it starts the role. Every voter therefore learns the epoch with its vote, and a rejoining replica
with its admission. Terms repeat on old disks, so the epoch's id is a hash of the candidate's boot nonce.

The price is that after a cold start the sequencer waits for every shard. Any shard can be the only witness of a lost cut.

## Fencing

A comparison alone is not enough. Each of these is a mutation that a scenario catches:

- A report from before the rollback arrives after the comparison, and covers an entry that the shard has lost.
- A vote from before the rollback commits a transaction whose part is gone.
- A gateway holds a reply for index 4, and acknowledges it when another entry at index 4 gets a position.
- A slice from before the sequencer's rollback reaches a shard after its claim.

Raising the abort floor does not fence votes, because retries raise a base cut without bound. Comparing cut numbers at the gateway fails
when they repeat. So these messages carry a session id: 8 bytes for each report, batch reply, vote and run.

A vote with a session names its shard, so the checker could no longer count votes, and each restart of a plain role would be a recovery.
In the large scenarios such a restart stands for a failover, which compares nothing. They set `trusts_disks`. The whole-store scenarios,
those of the sequencer, and those with old disks do not.

A cut is acknowledged before any shard stores it. Closing that window would add a round to every commit, so it stays, narrowed by
`inbox_timeout`.

The first version dropped requests at a shard until its comparison ended. They then waited for the gateway's 2 s timeout, and a simulated
lease expired although its holder renewed it. Requests now wait at the shard, as they do for a lock.

## Tokens after a restore

A counter in the backup repeats when the backup is restored twice, and one in the data directory is lost with the machine. A random
jump does not increase. Only the clock survives everything, so versions restart at 2,048 per millisecond of Unix time.

## Online backup

A shard's copy must have every entry that the sequencer's covers, and no slice that it lacks, so neither can be copied first. The command
instead makes a crash-consistent copy, which works for any protocol: copy, pause all nodes, copy the changes. On several machines the
operator pauses them.
