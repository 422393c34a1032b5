# Moving a shard

## Problem

A group owns [several shards](shards-and-groups.md), but the owner of each was fixed for the life of the data. A hot or full group could not give any away.
A move must lose no key, lease or retry outcome, whichever of the source, the target, the sequencer, a gateway or the command fails.

## Design

1. `move_shard` stores the move at the source. The source's leader drives it from there, so nothing else has to survive.
2. The source walks its ordered index, and sends the shard's keys, the keys that change meanwhile, and its retry outcomes, one chunk at a time. The target stores them in its table, hidden.
3. Once a chunk has had all changes, the source freezes the shard, waits for its prepared parts and for the positions of its entries, and sends the last chunk.
4. The source *releases* the shard, by an entry in its own log, and starts to delete it.
5. It tells the target until that confirms. The target raises its version counter, starts the leases' timers, and serves.

Steps 2 to 5 each append a *marker* to the global log, and no other group acts on a step before its marker has a position. The sequencer's existing comparison of histories then detects
disks that have lost a step, and a backup, which holds all groups at one instant, never has a release without the copy.

| Question | Chosen | Rejected |
|---|---|---|
| Who decides | The source alone | A transaction of both groups, whose cut changes the map. The freeze must then be durable, and only the sequencer can end it |
| The freeze | Volatile. The release of a deposed leader never commits, so a new leader serves at once, and copies again | A durable one, which would keep the progress of a copy and block the shard through each failure of the target |
| The map | Each group stores the moves that it took part in. A gateway that is refused asks that group, and keeps the highest epoch of each interval | A map at the sequencer: a new durable format there, and reads of one key would need it after a gateway's restart |
| Outcomes | All of the source group's, with positions instead of indices | Only the shard's: an outcome does not name its keys, and a hash of the home key would add to each of them, also in stored data |
| After `restore` or `accept-loss` | A group owns nothing until all groups have told it their moves | Trusting its own state: an emptied group would serve its initial shards, empty, beside their owner |

## Races

| Race | Rule | Scenario |
|---|---|---|
| A write or deletion during the copy | The source records the key, and sends its current entry again | `put-during-move`, `deletion-during-move` |
| A prepared transaction | The freeze waits for it. After 800 ms the shard serves again until that part ends | `transaction-during-move` |
| The reply to the last chunk is late | The freeze ends, and the repeated chunk no longer counts as the last | `put-during-move-with-timeout` |
| Renewal and expiry in the freeze | Renewals continue, expiries wait, and the target gives the full time | `renewal-during-move`, `expiry-during-move`, `lease-after-move` |
| A read at a cut across the release | A group refuses a cut that precedes its last change of shards. A scan states the hashes that it expects of each group | `snapshot-during-move`, `scan-during-move` |
| A retry, also one that now spans groups | The home is the owner of the least written key. A recorded conflict names that key too | `retry-during-move`, `retry-across-groups-after-move`, `conflict-during-move`, `requests-after-move` |
| Failovers and deposed leaders | A copy is identified by its marker. The target deletes an earlier copy before it takes a later one | `move-with-failover`, `deletion-during-move-with-failover`, `random-moves` |
| Old disks of a group or the sequencer | Markers | `move-with-old-shard`, `move-with-old-sequencer` |
| A restore or an accepted loss | The source drops its copy when the target asks for its moves | `move-with-restore`, `accepted-loss-after-move` |

The quick scenarios have 4 nodes and catch 22 mutations. On the replicated log, moves are explored only by random schedules, on 10 nodes, and by the fault test on real processes.

## What the review of the first version found

| Defect | Found by | Fix |
|---|---|---|
| Every group would have panicked after any `restore` or `accept-loss`, since `get_recovery` was called outside a start | Reading | The start keeps the time |
| Data of 0.5.0 did not open: the schema of `Store` had changed, and `legacy_types` had not | The test that moves stored shards | The new hash. The encoding only gains a record |
| After an accepted loss, a source's marker could equal that of a partial copy at a target that the operator had skipped. The target would confirm chunks that it lacks | Reading; not reproduced | A marker's id starts with the time of the last such loss |
| A transaction of 0.2.0 has no content hash, and its parts are compared with the log. After a move they differ, so a shard other than the home would take its retry for a new request | Reading; not reproduced | Such a retry is refused as `expired` |
| A `move_shard` that a paused gateway had delayed moved the shard again, after its retry and a later move | The fault test, in one of three runs: an epoch rose by two | The request names the epoch that it applies to |
| A part that stayed prepared made the source freeze the shard again every 800 ms | The checker, which took milliseconds for each state, and listed thousands of values of `export` | The source waits for that part before it freezes again |

Two mutations survived at first. A read that is refused hides a lost write, so `transaction-during-move` needed an invariant. And a restarted group has lost its last slice, so
a move ends only with `pull`: the missing owner in `move-with-restore` shows as a lack of progress, not as a broken invariant.

The first sequential model inserted markers before each commit with a known position. It rejected a correct history in which only a retry revealed the position. The model now counts the markers before each revealed position.

## Two later bugs

| Bug | Fix | Rejected |
|---|---|---|
| A delayed request started a cancelled move again, since only a release raised the epoch | A cancellation reassigns the shard to its owner in the next epoch. It does so without a running move too, because the request may not have arrived yet. Scenario `request-after-cancellation` | |
| A gateway that survived an `accept-loss` kept the epoch of an undone move, and never served that shard | A group's report replaces what the gateway believes about that group, apart from shards whose last chunk it has. `list_shards` replaces the whole map. Scenario `gateway-after-undone-move` | A generation from the time of the loss: the operator may skip groups, and a delayed report would bring the old epoch back |

The first fix was withdrawn. Epochs order ownership, so after an `accept-loss` an uncommitted cancellation can outrank the release, and the owner would purge the shard. [The second fix](bugs/delayed-cancel-ends-later-move.md) keeps cancellations apart from ownership.

A delayed report can now make a gateway forget a valid move. That costs one more refusal.

## Measurements

One machine with 32 virtual cores (AMD EPYC), on which other work kept the load average between 50 and 95. Three groups of five replicas with two witnesses and two shards each, 1 million keys,
and the reference mix at 10,000 commits and 30,000 reads a second for 15 s. A loop moved random shards, with a pause of 0.5 s. Runs with and without it alternated. None had a failed commit, a lost lease or a violation.

| Three runs each | Worst commit, ms | Commit p99, ms | Worst read, ms |
|---|---|---|---|
| No moves, load average 54 to 66 | 76, 75, 84 | 42, 44, 40 | 76, 73, 82 |
| Moves | 172, 217, 169 | 58, 57, 71 | 147, 146, 135 |
| No moves, load average 78 to 95 | 140, 59, 96 | 66, 33, 44 | 139, 59, 88 |
| Moves, without the 20 s of rest after the preload | 317, 229, 279 | 79, 65, 74 | 172, 156, 149 |

A shard of 167,000 keys moved in 1.9 to 3.3 s in the first series. The target for the worst latency is 250 ms, which the second series misses. An idle machine, and the rate of 200,000 commits a second, were not measured.

A store without moves pays for five more conditions, which are evaluated in each round of the event loop. Callgrind counts 1,023 million instructions for `request_cost reference`, against 974 million for an earlier commit without
moves. About 21 million of the difference are in its 35,000 rounds, or 590 each. That program has 66 nodes with few requests for each round; the rest is mostly their starts, and copies. The throughput of a real cluster was not compared.

The fault test moved about 150 shards in each of 12 runs. It also passed with witnesses, with broken links and with overlapping faults. With three concurrent movers and no writes, 15 restores of backups, 3 accepted losses on intact disks
and 8 cold restarts, among 1,001 moves, each left every key with its value and version.
