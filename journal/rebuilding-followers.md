# A rebuilding follower

## Problem

Each append advanced a rebuild: a heartbeat by 1 MiB, any other by at least one old entry of any size. A slow turn queued more appends, which made
the next one slower, until the leader stepped down. With 10 million keys and one replica dead, nothing committed for over 150 s. The follower also
reported that it served, so a rolling restart stopped the only replica that could lead, for 12 to 26 s with 4 million keys.

## Options

| Question | Option | Result |
|---|---|---|
| Long turns | A smaller `apply_bytes` | Hides it at 16 KiB, but a turn still grows with its queue |
| | Appends add credit, and one step a turn spends it | Chosen. A slice is a quarter of `apply_bytes`, since an acknowledgement takes several turns |
| What is a rebuild | 256 entries behind, as before | Misses a few large entries, and ends before the replica can accept a transfer |
| | Entries or bytes behind, until all are applied | Chosen. It is a field, so the status changes with it and scenarios can see it |
| When `restart` waits | After each node | The rebuilds of all groups of a machine would run one after the other |
| | Before another replica of the group stops, and at the end | Chosen. It also covers a rebuild that another command or a crash began |
| For how long | `--timeout` | The restarts below took 60 s and more each, which is its default |
| | `--timeout` without progress | Chosen |

The pace under load is unchanged, because [unpaced rebuilds](fleet-on-one-machine.md) deposed the leaders of other groups. A rolling restart therefore takes as long as its rebuilds.

| Longest time without a commit | Before | After |
|---|---|---|
| 10 million keys, one restart and one failure | 65 s to over 150 s | 0.15 s |
| 4 million keys on one of 64 shards, three restarts | 12 to 26 s | 0.17 s |

Each later figure is one run on a shared 32-core machine.

## The destination of `replace`

The least loaded machine was the one that the previous `replace` had emptied. A machine without nodes has no process to query, and a flag on the machine would not
reach other copies of the manifest, between which only the nodes' entries travel. Those entries do show whether any node has ever moved. Until then an empty
machine is new; afterwards it needs `--to`. So does one whose nodes do not answer.
