# Histories of release 0.7.0 under overlapping faults

A model that wrote none of the code tested the release build of 982ab9e0, as separate, unchanged processes. The machine had 32 virtual cores and one disk, at a load average of 150 to 530
that includes other work. The data was on that disk. The scripts are not in the repository. All labels are model-labelled.

**No answer was wrong.** Two bugs were found, and neither was fixed in the tested commit: [`move` can outdate the last complete log](#move-outdates-the-last-complete-log), and
[repeated imports can drop recent outcomes](#repeated-imports-drop-recent-outcomes). Later commits fix [the first](bugs/move-ignores-announced-rollback.md) and [the second](bugs/import-drops-recent-outcomes.md).

## Method

Python clients record each HTTP request, its response and both times. They put, delete, test conditions, commit on up to 120 keys, read, scan, read the log, contend for leases, write under
their tokens and verify watermarks. They hedge and repeat requests at other gateways, up to 30 s later, and sometimes with other content. Shards move meanwhile.

The checker shares no code with the store. It replays the final log, and gives each response the least position that explains it and respects real time.

| Promise | Check |
|---|---|
| Durability, one order | The log has no gap, has each acknowledged commit at its position, and equals every page that was read |
| Atomicity, fencing, versions | An entry has all writes of its request, its conditions held there, and versions increase |
| No stale reads, real conflicts | Each read, page, lease and conflict has one position, which is not before its request |
| Retries, refusals | An id applies once and keeps its outcome. A request with only refusals is not in the log |
| Leases, watermarks | No expiry is early. A watermark covers its response, and verifies as `intact` |
| Retention, moves; small clusters only | No outcome or entry expires early. A shard has one owner in each epoch. A scan plus the log is a correct copy |
| Recovery | Every node serves after the faults, without an operator |

**The checker can fail.** It reported each of 30 corruptions of a recorded history, such as a lost commit, a stale read and an early expiry. Its variant for 1,000 nodes, which keeps only the entries
of the recorded keys, reported each of three corruptions in eight runs.

| Faults | Kinds |
|---|---|
| All clusters | SIGKILL, SIGTERM, pauses, partitions in one or both directions, slow syncs, power losses, empty disks, old copies, `move` of a replica |
| Small clusters also | Partial partitions, packet loss, resets, stalled and failing disks, torn writes, corruption, clock jumps, backups, full groups, and snapshots that keep their inodes, with and without the restart proof |

A power loss uses the fault test's shim to undo unsynced writes, wholly or in half of their sectors, and deletes the restart proof.

## Small clusters

They had two or three shard groups of three to five replicas, most with witnesses. Seeds selected the layouts and parameters. A run had 35 to 45 s of faults.

| Schedule | Runs | Faults | Requests | With status 200 |
|---|---|---|---|---|
| Mixed faults | 14 | 707 | 291,786 | 250,767 |
| Also `move`, and power losses of nearly all nodes | 14 | 695 | 208,795 | 173,492 |
| Snapshots of minorities; groups with slow syncs | 16 | 873 | 276,273 | 234,773 |
| 101 rollbacks of one whole group, whose current files then return | 23 | 314 | 486,431 | 283,577 |
| Full groups, short retention, or only minorities | 21 | 535 | 440,538 | 412,925 |
| Total | 88 | 3,124 | 1,703,823 | 1,355,534 |

Of these runs, 80 passed as they were. No failed run was repeated.

| Runs | Report | Cause |
|---|---|---|
| 1 | A group stayed without a leader | The bug of `move` below |
| 1 | The same | A race in the script lost three disks of five, and the group refused correctly |
| 3 | A group stayed `behind the sequencer` | The rolled-back group owned no shard, lost nothing and served. The script then returned files that had become stale |
| 1 | Refusals beside healthy majorities | That check does not apply to the rollback of a group. The history passes without it |
| 1 | An epoch rose without a request | The source cancelled a move after five handovers, as documented. The checker now allows that if a node logs it |
| 1 | Four commits took over 5 s | Eight faults of minorities overlapped them |

The first five have no final log. They were checked against the entries that a client had followed without a gap, and had no wrong answer. In the first, those cover only 5 of the 13 s in which the store committed.

## 1,000 nodes

The clusters were limited to 12 cores. `metastore bench` ran the reference workload with 50,000 to 1 million keys, and reported no violation. A fault affects up to about 100 nodes.
A **wide transaction** has 256 keys, and started four times a second. Its wait includes the client's retries.

| Run | Layout | Faulty replicas of a group | Seconds | Faults | Recorded requests | Rate of `bench` | Its successes | Its failures | Longest wide wait |
|---|---|---|---|---|---|---|---|---|---|
| 1 | `fleet-packed.toml` | Minority | 70 | 129 | 26,200 | 10,000/s | 694,507 | 0 | 2.9 s |
| 2 | The same | Minority | 45 | 96 | 11,210 | 30,000/s | 1,338,270 | 0 | 5.1 s |
| 3 | The same | Any | 120 | 135 | 62,212 | 5,000/s | 592,870 | 0 | 9.4 s |
| 4 | The same | Any | 100 | 120 | 50,452 | 5,000/s | 493,009 | 22 | 15 s |
| 5 | The same, in one Unix session, on all cores | Minority | 70 | 20 | 1,591 | 20,000/s | 137,943 | 1,246,667 | 56 s |
| 6 | As run 2, in one Unix session | Minority | 45 | 30 | Not checked | 30,000/s | 200,015 | 1,146,705 | 72 s |
| 7 | `fleet.toml` | Minority | 60 | 74 | 5,225 | 5,000/s | 268,796 | 17,510 | 34 s |
| 8 | `fleet.toml`, faults in bursts 10 s apart | Minority | 100 | 16 | 29,555 | 5,000/s | 492,779 | 0 | 4.4 s |
| 9 | `fleet.toml` | Minority | 60 | 28 | 16,541 | 2,000/s | 118,567 | 0 | 5.1 s |
| 10 | The same | Any | 60 | 31 | 13,226 | 2,000/s | 117,754 | 2 | 20 s |

The nine checked histories have 216,212 requests and no violation. They include 164 accepted moves of shards and 37 moves of replicas. A further run of `fleet.toml` was stopped for lack of disk space, and not checked.

### Why commits fail while only minorities are faulty

Two causes were measured. The logs of the [earlier failures](release-check.md) were not available, so that these caused them is an inference.

**All nodes in one Unix session.** With `kernel.sched_autogroup_enabled`, Linux divides the CPU among sessions. `pavane cluster up` gives each node its own, but a script that starts the executables gives
1,000 nodes one share of a busy machine. The script of the earlier run with a million failures did that. Runs 2 and 6 have the same options and seed otherwise.

| Main threads of the shard replicas, from `schedstat` | Run 2 | Run 6 |
|---|---|---|
| Running, in cores | 1.2 to 3.4 | 0.2 to 0.7 |
| Waiting for a core | 3 to 6 | 10 to 29 |

Run 6 had not recovered 100 s after its last fault, and its gateways did not answer `/status`. This cause does not apply to the fault test, which uses `pavane cluster`.

**Failovers in quick succession.** In run 7, 27 faults in 60 s each selected the leaders of many groups. Each group still committed in nearly every second, but a wide transaction needs all of them at once:

- Each failover ends its attempt, and a missing reply doubles its failure count, so about four failovers end it as `unknown`.
- A probe waits 1 s for a silent group, and a group that misses two counts as stalled until a later probe ends. Gateways listed 48 groups as silent in a sample in which all had leaders.
- The stalled groups share 512 commits, and the excess is refused: `9 requests wait for the shard at index 55`.

Runs 8 and 9, with fewer such faults, failed no commit. Eight groups of three replicas show the first effect alone: with one leader killed every 0.3 s, 4 of 164 wide transactions ended as `unknown`, and none of 1,470 narrow ones.

## Syncs of 700 ms

Cross-shard transactions commit. Fourteen clients ran for 25 s on distinct keys of three groups. No request was refused, and every acknowledged key was there afterwards.

| Slow groups | Cross-shard commits | Medians | Maximum |
|---|---|---|---|
| One shard group | 48 | 3.5 s | 3.8 s |
| All shard groups | 54 | 2.8 s | 4.2 s |
| Those and the sequencer, with five replicas | 33 | 4.3 to 5.6 s | 9.9 s |

## Commit 6b55eb3e

**The rank of a home's conflict held.** 5,834 commits with true and false conditions ran beside a full group, two thirds of them under kills, pauses and slow syncs. Each was repeated once its conditions held.
All that had only refusals then committed, and all others kept their outcomes.

### Repeated imports drop recent outcomes

The commit's second fix is incomplete. Take `an_idle_target_keeps_the_outcomes_that_an_earlier_shard_has_brought`, and let shard 1 enter and leave group 4 four times. Seven of eight retries are then `expired` after 1 s.
That happened in all four runs, and in none of four with one round trip.

`prepare_outcome_surplus` takes `foreign_count == 0` to mean that the queue has no outcomes of other shards. But `set_outcome_surplus` clamps that count to 0 once the imports have raised `max_held_count` to the store's shard count.
It needs shards that fill `outcome_window`, which was 8. Random schedules with 4,201 moves and 7,520 retries did not reach it, although they do fail if the shards exceed that window.

## `move` outdates the last complete log

One of three replicas returns to a file system snapshot and reboots, and another is down. The first learns of its rollback from the third, and reports `its stored data is lost`.
`pavane cluster move` of the stopped replica still exits with 0, and the group then serves no more. If the third is a witness, the moved replica's old directory has the only copy of acknowledged commits.
Without the rollback, or without the command, the group serves the right value.

`verify_surviving_disks` reads only the node's own records, and `reports_lost_history` lacks that phrase. If the snapshot is under 1 s old and has the restart proof, the replica votes and reports nothing.
`move` is accepted then too, although the witness has dropped entries that this replica lacks.

## Other checks

Scripts checked 20 limits, 480 scans, the expiry of leases across restarts of whole groups, and 172 requests during outages. One of these missed the script's 5 s: beside a stopped group, `move_shard` is refused only after 14 s.

## Not run

- The reference rate of 200,000 commits a second, 10 million keys, and any run longer than two minutes.
- Separate machines, TLS, the shipped clients other than `bench`, upgrades, `restore`, `accept-loss` and `replace`.
- A power loss that undoes the creation or renaming of a file, and a process that resumes from a snapshot of its memory.
- On 1,000 nodes: corruption, snapshots, backups, and partitions other than through `POST /partition`.
- The repository's own fault test, and any commit after 982ab9e0.
