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

### Not covered

Separate machines, clocks that differ, a move to a target without memory, and a power loss that undoes a file's creation or renaming.
The mutations of the fault test were not run against the new schedules, and CI does not run those schedules.

## The second check, after 7c595ee2

Again a model that wrote none of the product ran it, on the same kind of machine, at a load average of 20 to 130 from other work. The clusters of the fault test were on tmpfs. All labels below are model-labelled.

### Histories

No run had a wrong answer or failed, and none was repeated. A step begins or ends a fault, or is a command.

| Commit | Cluster | Runs | Steps | Operations linearized | Background load | Longest wait for a commit |
|---|---|---|---|---|---|---|
| 68c92779 | `packed.toml`, and 8 groups of five; moves | 4 | 479 | 267,977 | 10,000/s in one; none failed | 1.2 s |
| 68c92779 | `fleet-packed.toml`, 1 million keys, moves, 50 s | 1 | 43 | 76,832 | 161,952/s of 200,000; **616,987 failed** | 1.0 s |
| 68c92779 | The same, with the seed of the 9.5 s wait | 1 | 43 | 36,518 | 193,526/s; none failed | 0.21 s |
| Before e1e220bf | Ten agents, three or five replicas | 8 | 392 | 509,291 | | 0.07 s |
| e1e220bf | The same | 2 | 126 | 106,970 | 2,000/s in one, whose outages failed 16,494 | 0.04 s |
| e1e220bf | On 0.5.0, and on 7c595ee2, for the first half | 2 | 169 | 86,181 | | 1.3 s |
| e1e220bf | Moves; TLS; all pairs of five | 3 | 377 | 288,774 | | 0.98 s |
| 1417be80 | One group of three, 10 million keys, 120 s | 1 | 79 | 136,889 | 5,000/s; 1,013 failed, and one step killed every node | 0.21 s |
| 1417be80 | `fleet.toml`, 500,000 keys, 30 s | 1 | 46 | 214,325 | 191,866/s of 200,000; none failed | 0.41 s |
| 919ae9ad, after the last fix of the log | Small: with moves, with agents, and on each of the two earlier builds for the first half | 6 | 515 | 239,205 | | 1.2 s |

That is 29 runs, 2,269 steps and 1,962,962 operations. The three large clusters did not run on the last commit.

The 616,987 commits were dropped or timed out while only minorities were faulty. That run had two backups and a power loss of 13 nodes within the load, beside other work. The cause was not determined.

**The wait of 9.5 s did not recur**, so its cause stays unknown. The steps depend on timing, and a seed does not repeat them. `PAVANE_FAULT_FAILOVER_MS` now fails a run at such a wait, which keeps its logs.

### Agents and the controller

`nemesis/machines.rs` gives each of ten machines in five zones an agent, with TLS. Each round first loses one machine, which is reinstalled with a new token or must be replaced unattended. The 17 replacements took 3.4 to 7.8 s at a
`replacement_delay` of 3 s. Random steps then cut the power of machines, zones or all, pause or partition them, kill agents and nodes, add and remove machines, change settings, and run or kill `restart`, `down` and `apply`.
After each round the fleet must reach its topology. A partition pauses the machine's agent and leaves the controller's links intact.

Twelve scripted cases followed the manual. Three found a fault, none of which lost data. Each passed without its trigger, and e126c365 has the fixes and their tests.

| Case | Before | After |
|---|---|---|
| A power loss, after which a machine with a replica of the controller stays dead | `replace` succeeded, but no agent started the nodes. After a first fix, the agent lacked their executable | One `replace` restores the service |
| `down` beside a dead machine | It succeeded, and `up` did not serve until a `replace` | Refused once the machine is suspected. Before that, a warning names `replace` |
| A new authority, while a spare has no node | The spare counted as alive, and received replicas that no peer accepted | It is reported, and gets no node |

These cases passed at once: three replaced machines return while their successors are down; a bad setting; a build whose nodes exit; a removed machine returns under its name; a restore and `accept-loss` under agents;
old copies of a machine's and the operator's directory; two dead machines; and the reinstallation of all machines, after which nothing serves.

### The six designs of 0.6.0

All ran on the programs of 7c595ee2, as processes.

| Design | Attempts | Result |
|---|---|---|
| Bootstrap | 11 ways to a second bootstrap: copies, hard links and archives of unused permits; killed and concurrent commands; a repeated `init` | Each emptied cluster refuses |
| Backups | 28, under writes and moves of shards, while leaders or the command were killed or paused. Each was restored, half with a random count of witnesses | Each has every earlier acknowledgement, keys that equal its log, and its retry outcomes. The worst commit took 0.46 s, beside a paused leader |
| Build ids | 12 edits, such as of a C library, generated code, a linked file or `option_env!` | **One is accepted**: a file that a procedural macro reads. Two behaviours then run in one cluster. rustc does not report that file, so it is now a documented limit |
| Schemas | 24 edits of a stored type, each after `down` and after a kill | 9 convert correctly, and 15 are refused with the data intact |
| Verdicts | 22 planted bugs, such as one that needs the ninth of 14 events, or a thread's name | 21 are caught or rejected. One needs a particular duration, and its pass says `sampled` |
| Keys | Another user, also with sockets that close at once; foreign and replaced certificates; a umask of 0; a search for private keys | Each is refused. No key is shared, and no backup has one |

The first check of backups was wrong: it required the original version of a commit that was in flight at the backup. Such a commit gets a new, higher one.

### New code

| Subject | Check | Result |
|---|---|---|
| Truncated keys in the index | 14,238 scans against a sorted model, on keys that are prefixes of each other, with deletions, failovers and moves | No difference |
| Stragglers | 100,000 rounds of a durable quorum loop without one of three members, with three kills | The member later runs each round once, in 27 s |
| Data and backups of 0.5.0 and 7c595ee2 | Keys, log, a lease and retry outcomes, opened by d7abc4ab and 919ae9ad | Equal |
| The reductions of 173f308e | 27 programs, with each engine | Three differ: `--engine decoupled` said `passed, complete` although a timeout's block or a `cleanup` fails, which the stateful engine runs beyond the budget. A variant of 14 nodes was caught with default flags. Since 0d8b1fcd, that engine calls all three incomplete |

Ten protocols were written from the manual alone, before any of this: ABD, a barrier, reliable broadcast, chain replication, gossip, primary-backup, a quorum lock, a ring election, three-phase commit and a token ring.
Their choreographies compiled and passed at 3 to 5 nodes without an edit. Two planted bugs were out of their small scenarios' reach, so one bug was replaced and one scenario got a node.
On 7c595ee2, with 14 nodes, 2 restarts, 4 threads and 45 s, four passed: broadcast, gossip, three-phase commit, and primary-backup, which waives deadlocks.

### Changed tests

Each commit up to 0d81c30f that removes test lines, changes a scenario or adds a waiver was read. These check less than before:

| Commit | Change | Judgement |
|---|---|---|
| bb262be7 | A slow replica may delay a write by 70 ticks on one machine, and witnesses are released within 4 s on separate ones. The limits were 30 ticks and 1 s | A deliberate trade-off. No placement now meets both old limits |
| 173f308e | The differential test compares the least budgets of each state, not all | Sound, since a larger remaining budget allows every step of a smaller one |
| b51d1aa3 | Removes a new mutation that survived | `damaged-applied-entry-2` does not test that fix. A simulation test does |
| ab51be18 | Raises `backlog_bytes` in a test of the I/O threads, after it failed once as overloaded | The test was wrong: its 17.0 MB exceed the default limit. Its workload and assertions are unchanged |
