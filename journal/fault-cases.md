# Fault cases and their tests

These situations have caused lost data, wrong answers or outages in other replicated stores. Each is tested on
real processes, in the checker, or both.

| Notation | Run it with |
|---|---|
| A fault such as `OldDisk` | The fault test: `cargo test -p metastore-cli --test independent` |
| store: `NAME` | `cargo test -p metastore-cli --test cluster NAME` |
| runtime: `NAME` | `cargo test -p pavane-runtime --test cluster NAME` |
| PACKAGE: `SCENARIO` (`MUTATION`) | `pavane check -p PACKAGE --scenario SCENARIO`. The mutation is the bug, which `--mutation` shows to be caught |

Long test names are cut to a prefix, which cargo accepts.

## Replication

| Case | Outcome | On processes | In the checker |
|---|---|---|---|
| A leader is paused, replaced, and resumed with reads queued | No stale read | `DeposedLeader` | replicated-log: `stale-read-13` (`read-without-a-majority-round`) |
| A replica returns with an empty or old disk while the only other holder of a commit is away | No leader without that commit | `OldDisk`, `EmptyDisk`, `ColdRestartWithDiskLoss` | replicated-log: `restarts-13` (`skipped-rejoin`), `lost-disk-3` (`recover-by-a-majority`) |
| A replica votes or acknowledges, loses its disk, and rejoins while that reply is in flight | One leader per term; nothing lost | | replicated-log: `restarts-13` (`rejoin-by-asking-a-quorum`, `rejoin-before-the-commit`) |
| A new leader inherits an uncommitted entry, serves a read, and is replaced | The read never shows what is later overwritten | | replicated-log: `mixed-13`, `figure-8-13` (`commit-earlier-term-by-count`) |
| A node is cut off in one direction, or returns with a higher term; a disk is slow | The majority keeps committing | `PartitionInbound`, `PartitionOutbound`, `Partition`, `SlowDisk` | replicated-log: `timers-3`, for safety only |
| The link between two machines breaks, in one direction or both | Every shard commits again within 5 s, through a relay | store: `broken_links`, as root also in network namespaces | Reordered and lost messages in every scenario |

`cargo test -p replicated-log --test simulation` also runs each form of the last case on simulated time.

## Disks

| Case | Outcome | On processes | In the checker |
|---|---|---|---|
| A bit flips in the write-ahead log, which also holds the checkpoints; its tail is torn | Detected, and repaired from peers | `CorruptDisk`, `MinorityPowerLoss`; runtime: `corrupt_data_stops` | |
| A sync fails; the disk fills | The node exits, and acknowledges nothing | `SyncError`, `FullDisk`; runtime: `failed_write_stops` | |
| A crash while a checkpoint is written, copied or compacted | The replicas converge | Every fault, with checkpoints every 4 KiB | replicated-log: `compaction-3` (`compact-past-the-checkpoint`), `partial-checkpoint-3` |
| Two processes open one directory; a node gets another node's or cluster's | Refused, with the cause | runtime: `node_refuses_to_start`, `other_cluster_is_refused` | |
| A new build opens the data of a release | Nothing is lost | store: `data_of_0` | |

`cargo test -p pavane-wal` flips every written byte, and tears a tail at every length.

## Lost history and changed machines

| Case | Outcome | On processes | In the checker |
|---|---|---|---|
| A majority of a group has empty or outdated disks | No leader | store: `emptied_majority_does_not_elect` | replicated-log: `emptied-majority-3` (`recovery-with-a-lost-majority`) |
| A replica with newer data joins a group on old disks | It keeps its log | store: `group_on_old_disks_overwrites_no` | replicated-log: `newer-disk-returns-2` (`overwrite-of-newer-data`) |
| Every disk of a group is emptied | No second bootstrap | store: `emptied_groups_refuse` | replicated-log: `emptied-group-3` (`second-bootstrap`) |
| A shard or the sequencer starts on older or diverged copies | Refused, with the cause | store: `older_copies`, `equally_long_histories` | sequencer: `read-from-old-writer` (`ignore-missing-entries`), `old-sequencer` (`ignore-missing-cuts`) |
| A backup is restored, or directories are copied back | No token repeats | store: `backup_under_load`, `directories_that_are_copied_back` | |
| Every file system is rolled back to one instant | A client that saw a later state fails | store: `clients_refuse_an_older_state` | sequencer: `witnessed-rollback` (`known-epoch-is-intact`) |
| A restore omits a machine | Its nodes belong to another cluster, and have no effect | store: `directories_of_the_replaced_cluster` | |
| Machines are added, the manifest is lost, or disks are exchanged | No new, empty store | store: `added_machines`, `exchanged_disks` | |
| The old process of a replaced replica keeps running | It counts in no quorum | store: `replaced_process` | replicated-log: `replacement-3` (`replaced-process-counts`) |

## Commits and the global log

| Case | Outcome | On processes | In the checker |
|---|---|---|---|
| A client retries at another gateway after a timeout or failover | Applied once, at the same position | Every fault; store: `killing_leaders` | metastore: `retry`; two-phase-commit: `retried-put` (`outcome-not-recorded`) |
| A client reuses its ids for other content | It never gets the first outcome | | metastore: `reused-ids` (`content-not-compared`) |
| A first attempt is delayed, and its retry returns `conflict` | The first attempt never commits | | metastore: `delayed-attempt` (`conflict-not-recorded`) |
| Every shard has voted, and the gateway misses a reply | The gateway does not abort | | metastore: `lost-part-reply` (`abort-after-a-lost-reply`) |
| A query begins while a fetch of the newest cut is running | It does not get that cut | | metastore: `shared-snapshot` (`running-fetch-shared`) |
| A delayed commit or abort of one transaction arrives during a later one | No effect on the later one | | two-phase-commit: `busy-retry` (`abort-ignores-id`), `contention-12` |
| A transaction is acknowledged before one of its shards has applied it | A read there sees it | store: `data_of_0` | two-phase-commit: `read-after-commit` (`read-ignores-locks`) |
| A put follows at once on a key that a transaction unlocks | The log has them in that order | | metastore: `put-after-transaction`; two-phase-commit: `put-and-transaction` (`unlock-before-cut`) |
| Compaction passes a slow reader of the log | An `expired` refusal, never a gap | store: `data_of_0` | metastore: `retention` |

## Leases

| Case | Outcome | On processes | In the checker |
|---|---|---|---|
| A holder is paused past expiry; wall clocks jump; the grantor fails over | Its fenced write is refused; a lease within its time stays | store: `paused_holder_is_fenced` | lease: `expiry`, `renewal` (`timers-not-restored`) |
| A lease expires on one shard, and its old holder writes to another | Refused | store: `paused_holder_is_fenced` | lease: `fourteen-nodes` (`condition-not-locked`) |

`cargo test -p metastore --test simulation leases` shows on simulated time that a holder that renews on time
keeps its lease through failovers and the loss of its gateway.

## Overload and bad input

| Case | Outcome | On processes |
|---|---|---|
| Five times as many requests as a gateway admits | The admitted ones commit; the rest are refused at once, without effect | store: `five_times_the_request_limit`. The workload `bursts.toml` measures the throughput |
| A peer or client stops reading | Bounded queues | runtime: `messages_to_a_peer_that_stops`, `client_that_stops_reading` |
| A packet, key, value or commit is malformed or over its limit | A refusal with the cause; the node keeps serving | runtime: `malformed_bytes`, `invalid_requests`; store: `writes_and_transactions` |
