# The independent check of release 0.6.0

A model that wrote none of the product extended the [fault test](independent-check.md), and ran it on release builds. The machine was a 32-core AMD EPYC
virtual machine at a load average of 45 to 90 from other work. The data was on tmpfs unless stated, and a shim undid unsynced writes at each power loss.

## Problem

Each fault of that test ended before the next began, and it had never run at 200,000 commits a second, on a large group, or across an upgrade.

## Method

`nemesis/overlapping.rs` runs rounds of 24 random steps, about 150 ms apart. A step begins a fault on some nodes, or ends some. Every second round may stop a majority, but none
loses more than a minority of a group's disks. The faults are kills, pauses, partitions in one or both directions, slow disks, power losses, empty disks, old copies,
snapshots that keep their inodes, corruption, an address that returns to an earlier machine with its restart proof, and the commands `restart`, `move` and `backup`.

| Promise | Check |
|---|---|
| An acknowledged commit survives any minority, and any power loss | The log has exactly the acknowledged commits, at their positions, after a final cold restart |
| One order without gaps | Each page of the log is a slice of that log, and each answer matches it at a position that respects real time |
| No stale read; atomicity; real conflicts | porcupine-rs finds a linearization of each key set |
| Versions increase; fencing; no early expiry | The replay of the log |
| A retry applies once, and a refusal has no effect | Each retry has the first outcome, and no id is in the log twice |
| A majority serves, also one that has only restart proofs | Transactions on all groups must commit, after 40% of the steps that leave such majorities |
| A replica with an old or empty disk catches up; a restarted role rejoins | Every node serves after each round, without an operator |
| Any two of five may fail, with witnesses | A second schedule fails each of the 10 pairs in 7 ways |
| All of these hold across a move of a shard, and an upgrade | The same checks, beside those |

The promises about projection, replay of traces and exploration are not visible to a client. They were not checked here, apart from [clock drift](#other-checks).

## Results

No run had a wrong answer. One run failed, with [the bug below](#a-disk-that-missed-a-recovery). No run was repeated.

| Commit | Cluster | Runs | Faults | Operations linearized | Background load |
|---|---|---|---|---|---|
| 725e212c, ffb5f4fe | Six small topologies, two with witnesses | 57 | 7,341 | 4,624,157 | |
| e45c9e2d | The same, with returning addresses | 14 | 1,994 | 1,156,098 | |
| f9661a6a | Small; seven runs with 6,628 moves of shards, three with `recover_without_one_replica` | 10 | 1,435 | 841,649 | |
| f9661a6a, 8517c869 | Small, under load; 35 replicas, so that followers defer writes; the log on disk | 7 | 577 | 564,717 | 1,000 to 20,000/s |
| 725e212c | Small, on 0.5.0 for the first half | 6 | 362 | 191,696 | |
| e45c9e2d | `packed.toml`, all pairs | 1 | 71 | 154,289 | |
| 725e212c | One group of three, 10 million keys, 360 s | 1 | 127 | 345,163 | 5,000/s |
| f9661a6a | Two groups, 10 million keys, 15 moves, 200 s | 1 | 89 | 190,535 | 5,000/s |
| ffb5f4fe | `fleet-packed.toml`, 100 s | 1 | 34 | 178,476 | 181,504/s of 200,000; 215,272 failed |
| f9661a6a | `fleet-packed.toml`, 24 moves, 50 s | 1 | 34 | 95,301 | 194,812/s of 200,000; none failed |
| e45c9e2d | `fleet.toml`, 50 s | 1 | 32 | 232,573 | 193,969/s of 200,000; none failed |

The fleets had 1 million keys, not 10 million, and conflicts do not count as commits. Each ran two rounds, and the second may stop a majority.
That round had a third of the load of the first run, whose failed commits were drops and timeouts. Their times were not recorded. In the other two, it began near or after the end of the load.

A commit on all groups usually followed a fault within 1.2 s. The longest wait was 9.5 s, in the packed fleet with moves. That run did not record the step.
Two smaller runs with moves under load waited at most 0.8 s, so the cause is unknown.

### After the last change of the store

These 11 runs of 8517c869 passed. Over all 111 runs, 9,720,863 operations were linearized under 13,008 faults.

| Cluster | Runs | Faults | Operations linearized | Background load | Longest wait for a commit |
|---|---|---|---|---|---|
| Small; two runs with 1,492 moves | 5 | 596 | 354,376 | | |
| Small, on 0.5.0 for the first half | 2 | 123 | 58,590 | | |
| `packed.toml`, all pairs | 1 | 71 | 181,161 | | |
| One group of three, 10 million keys, 150 s | 1 | 62 | 190,251 | 4,999/s; none failed | 0.33 s |
| `fleet.toml` on disk, 500,000 keys, 30 s | 1 | 34 | 306,682 | 191,887/s of 200,000; none failed | 0.50 s |
| `fleet-packed.toml` on disk, 500,000 keys, 19 moves, 30 s | 1 | 26 | 55,149 | 194,645/s of 200,000; none failed | 0.57 s |

In `fleet.toml`, 64 replicas lost power at once under that load, and 322 after it. In one of the earlier runs with 35 replicas, `wal_deferred_bytes` showed that seven followers deferred writes.

### A disk that missed a recovery

All three replicas lose power, and the last leader has an uncommitted entry. It starts without its disk, and the group recovers from the other two. Then the disk returns.
The replica stops as diverged, although its entry was never committed. Without that entry it rejoins, and 0.5.0 behaves the same.

It stays open. The replica has the same evidence as one whose two peers were rolled back, which must keep its log. The group serves, and the replica rejoins once its directory is deleted.
`disk_with_an_uncommitted_entry_rejoins_after_a_recovery_without_it` is expected to fail. The schedule now counts this case and empties the replica, but only one that had an old disk.

### Other checks

| Subject | Check | Result |
|---|---|---|
| Clock drift, host calls | 28 seeded bugs, such as timers that are armed again, cloned or exchanged, and 5 correct variants | One false pass: a heartbeat whose budget was spent kept every longer timer from firing. 8c369635 fixes it |
| Moves of shards | A separate Python client: three concurrent movers with cancellations, faults, small outcome windows, groups without shards, data of 0.5.0, changes of `shards_per_group`; 8 runs and 37 restored backups | No bug |
| `accept-loss` during and after a move | With no loss, or with the source, the target or the sequencer emptied | Each store serves, without a stale value or a repeated version |
| Earlier reproductions | 16 scripts from the reviews of 0.5.0, of host environments and large groups, at 725e212c and 8517c869 | None shows its bug |
| Gateway discovery | A Python client and a log follower that know one gateway, while each gateway moves, dies and pauses | 15,198 increments, each once; worst latency 40 ms |
| Wire versions | Clients and commands of 0.5.0 against 0.6.0, and the reverse | Each is refused with a reason; HTTP and `down` work |
| Backup of a group whose syncs take 678 ms | Observed once | It copies about 0.6 MB/s |

## Not covered

Separate machines, clocks that differ, a move to a target without memory, and a power loss that undoes a file's creation or renaming.
The mutations of the fault test were not run against the new schedules, and CI does not run those schedules.
