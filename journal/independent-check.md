# An independent check of the store's guarantees

## Problem

The only check of answers on real processes was the verifier of `metastore bench`, which was written
together with the store and never gives a single replica an old, empty or corrupt disk. The test in
`crates/metastore-cli/tests/independent` was written from the documented promises, by a model that
wrote none of the store. [docs/internals/testing.md](../docs/internals/testing.md) describes it.

| Promise | Checked by |
|---|---|
| An acknowledged commit survives a minority that crashes, pauses, is cut off or loses its disk | The final log and reads, after a cold restart |
| One order without gaps, consistent with real time | Log replay |
| Reads, scans and log reads may be refused, but are never stale | porcupine-rs and log replay; log reads by the latter only |
| Commits are atomic; conflicts are real; versions increase | The same; versions by log replay only |
| A retry returns the first outcome and applies once | Retries at the other gateway, during and after the first attempt |
| A replica with an old, empty or corrupt disk catches up before it votes | Indirectly, by all of the above |
| A connected majority serves | A transaction on all shards, during minority faults and after every fault |
| A commit is on disk before its acknowledgement | Power losses that roll back unsynced writes |
| A node exits after a failed write or sync | Injected `ENOSPC` and `EIO` |
| Fencing, handoff, and no expiry before `ttl_ms` | porcupine-rs and log replay; expiry times by the latter only |
| A refusal has no effect | Refused commits that are not repeated must be absent from the log |
| No request of an evicted client applies again | `eviction.rs` |
| Retention, limits | Not checked |
| Projection, replay of traces, complete exploration | Not visible in a client's history |

## Choices

- Clients retry every commit until it has an outcome, so the log must equal the set of
  acknowledgements exactly. The one exception is a refused first attempt, which has a known outcome.
- There are two checkers. porcupine-rs does not trust positions, but sees one key set at a time and
  names no culprit. Log replay spans the sets and names the first wrong answer.
- One gateway serves only reads. A write would block a deposed leader, and hide its stale reads.

## Results of the first version

Debug builds on a shared 32-core AMD EPYC machine under other load, so times are only indications.

| Run | Pacing | Operations | Log entries | Faults | Result |
|---|---|---|---|---|---|
| Short form, seed 1, 7 runs (6 on two cores) | `short.toml` | 2,407 to 2,962 each | 614 to 718 | 11 each | Passed in 11 to 13 s |
| 150 s, seed 2 | `short.toml` | 42,388 | 10,159 | 151 | Passed; longest failover 3.2 s |
| One cycle, seed 1 | fleet | 3,648 | 296 | 11 | Passed, but one failover took 15 s |
| The same on two cores | fleet | 7,903 | 698 | 11 | A failover took 11 s. Stopped before the checks ended |
| 60 s, seed 3 | fleet | | | 5 | **Failed**: no commit of one client for 120 s |
| The same after the fix below | fleet | 17,033 | 1,573 | 21 | Passed; longest failover 7.5 s |

The 150 s run had 15 faults of each kind, and a final cold restart. Replicas received 109 empty, 53 old
and 61 corrupt disks; 60 of the last were reported as corrupt. No run on unmodified code gave a wrong
answer.

With the mutation `read-without-a-majority-round` of `protocols/replicated-log`, both checkers reported
a stale read in the short form with seeds 2 and 3. Seed 1, the default, missed it. A bug that
acknowledges before the sync was not planted.

## The failure: a replica that sends but cannot receive

Under `PartitionInbound`, every group had a leader, but each gateway finished 15 commits in 57 s.

The first guess was contention between the clients' own duplicate attempts, and the short form was
given shorter intervals on that guess. But reads of uncontended keys took 130 to 190 ms on some shards
and 10 ms on another. A leader chose its surplus replicas as those that had been silent longest. A
replica that cannot receive sends pre-votes, so it was never silent, and stayed in the majority that is
written to at once. Every round then waited for `surplus_replica_interval`, 100 ms. Presumably a
transaction that waited for a lock then outlasted `prepare_timeout` at its other shards every time;
that step was not measured.

The leader now ranks replicas by their first input in each interval, which for a healthy replica is
the answer to the flush that began it. The effect on the fleet's throughput has not been measured.

With the fix, uncontended reads under the same fault took 4 to 21 ms. The first guess may still be
part of the truth: with the fleet's pacing, a fault and its recovery took up to 15 s on these 12 hot
keys, and a failover 7.5 s against 3.2 s with the shorter intervals. That cause is not established.
Commits that stay pending so long also slow porcupine-rs: checking that history took about 30 s.

## Power loss

SIGKILL keeps written data. `disk_shim.c` keeps an undo record for each unsynced write, and only during
a disk fault, so that it costs a loaded cluster nothing otherwise. The first schedule, slow syncs under
load and then a kill, gave a wrong answer in 1 of 3 runs of `acknowledge-before-the-sync`. In the others
the store only stopped answering, which proves nothing. The directed `PowerLossAfterPut` took several
attempts.

| Attempt | Why it missed |
|---|---|
| One put on each shard | The mutation released its acknowledgement only at the node's next turn, and a follower's first slow sync blocks that turn |
| Two puts back to back | A shard that has lost an ordered entry drops the slice, so the read never returned. Puts on another key now replace the lost entries first |
| Torn rollback | A short record survives if the first and last sector of its block do, and one replica that has it restores it at all others |
| One put, whole rollback | 2 of 3. With a first put, a sleep and a second put: 3 of 3 for both sync mutations |

`read-without-a-majority-round` was missed when the isolated leader had an uncommitted write.
`DeposedLeader` suspends the commits first, and it was then detected with 3 of 3 seeds.

## The second failure: duplicates of a transaction abort each other

With syncs of 150 ms, clients got no commit for 120 s on `long.toml`, on `small.toml` and, after a kill
on an overloaded machine, on the fleet. The first guess was that `prepare_timeout` expired during lock
waits. A cluster without faults and with a `batch_interval` of 150 ms refuted it.

| Clients, each with a transaction on 3 shards | Default | `prepare_timeout` 5 s | Wait-die between duplicates |
|---|---|---|---|
| One, no retry | 0.2 s | 0.2 s | 0.2 s |
| One, retry at the other gateway after 100 ms | over 15 s | over 15 s | 0.3 s |
| Four on the same keys, no retry | 2.6 s | 1.2 s | 2.1 s |
| The same, retry after 200 ms | over 15 s | over 15 s | 9.9 s |

These are the longest commits, with debug builds on a loaded machine. A shard that saw a second attempt
of a commit aborted the first, on the assumption that its gateway had given up. That gateway was alive,
retried, and aborted the second. The store now orders duplicates by wait-die. This probably also caused
the slow failovers above.

## porcupine-rs on the fleet

A history of 22 key sets and about 280,000 operations had no verdict after 2 minutes and 12 GB. During
a fault, dozens of operations are pending on one set. Narrowing the intervals of successful commits by
their positions was not enough: 13 GB again. All intervals are now narrowed by the order that the log
replay found. That cannot accept a wrong history, since a linearization within narrower intervals is
also one of the original, and a rejection is checked again with the original intervals. A wrong history
of this size may therefore still exhaust the memory.

## Results

After the wait-die fix, on the shared 32-core machine at a load average near 90. All passed.

| Topology | Background load | Faults | Operations given to porcupine-rs |
|---|---|---|---|
| `short.toml` | | 20 | 9,813 |
| `long.toml`, 90 s, seed 2 | | 33 | 17,112 |
| `small.toml`, 45 s | 1,000 commits/s | 20 | 10,823 |
| The fleet with 3 replicas and `checkpoint_bytes` of 4 KiB, 140 s | 300 commits/s | 22 | 214,144, checked in 2.5 s |

With 5 replicas the fleet outgrew the 3 GB of disk that it had, and was stopped before any check. Each
of the 7 mutations was detected with seeds 1, 2 and 3.

## Repeated after phased passes, eviction and flow control

Another model that wrote none of the store repeated the check with new seeds. No run on unmodified code
failed, and none was repeated. [docs/internals/testing.md](../docs/internals/testing.md#results) has the counts. `long.toml`
(seed 211, 84 faults, 38,165 operations) and `tls.toml` (seed 307, 108 faults, 55,794) also passed at
`afc405e`, before durable flow control. The mutations were not run again after that change.

- **The rate.** Without faults, for 6 s each at a load average of 65 to 120, the fleet committed 47,594,
  50,894 and 53,337 a second of 50,000, 100,000 and 200,000 offered. The check therefore began at 50,000.
- **Faults under load.** At that rate and a load average near 200, a restart of all nodes took 45 to 86 s
  until every probe had committed, so only 6 faults began during the load. A second run at 20,000 had
  every kind under load. The third, on the later commit, was sized to the time that remained.
- **The fleet did not compact.** In the first run, the replicas that were inspected freed nothing after
  the preload, and the cluster took 33 GB. In the second, replica 0 of all 64 shards still had its first segment after
  280 s. A change of leader restarts a pass, and a checkpoint needs eight; that this is the cause was read
  from the code, not measured. On `long.toml` and `tls.toml` a replica's first segment was also not always freed,
  and no run counts its rebuilds.
- **Checking** took 130 s in the first run and 3.4 s in the second. Only the first had unread
  positions, whose lease transfers the ordering hint omits. That this is the cause is a guess.
- **Eviction was not covered**, so `eviction.rs` is new. Its first version passed even with a rebuild that omitted
  the floors, or the filter. The first evicted counter allocates 32 MiB, which no pass of so small a
  run finishes writing. With timestamps first, and puts that evict nobody, the omitted floors make a
  transaction apply twice, at positions 1 and 567. The rebuild of the filter remains uncovered. On unmodified
  code, with seed 509, 5,428 retries were `expired` and 572 returned their first outcome.

## Open

- With syncs of 150 ms, a contended transaction still took up to 25 s on a loaded machine.
  [contention.md](contention.md) has the causes and their fixes.
- Once, with `read-without-a-majority-round`, no lease was seen to expire for 120 s after the final
  restart. The cause is unknown. It has not occurred on unmodified code; the same page has what was ruled out.

## An attempt at peak load

`fleet.toml` at `5f45199` on an otherwise idle 32-core machine, with seed 701 and 206,000 commits a second offered for 90 s on
500,000 keys. It passed: 20 faults, 233,423 operations linearized, no violation. It says little about peak load. Its first two
faults restarted every node and took all of the 90 s, so the background load committed only 42,000 a second, lost its log reader
and left 14.6 million of its own answers unverified. A check at peak needs a schedule that begins with the faults of a minority.

## Mistakes and upgrades

The history check found nothing in transfers, moves, hot keys or the log on disk. One run failed because the log did not start at 1: its topology had
a `retained_bytes` of 8 MiB, and each batch counts 2 KiB beyond its changes. That value is now in `rebuild.toml` only; the same seed passes with the default.

Scripted operator mistakes on `515b4e7`, each followed by a read, a retry and a log read of every acknowledged commit, found these:

| Mistake | Result | Fix |
|---|---|---|
| Three disks, or three backups, each on another machine | A new, empty store; position 1 again | A marker of another replica of the group proves the bootstrap. It must say that the replica voted, since a node stores a record before any election |
| `--data-moved` without the data | The same | The manifest lists those nodes |
| `--trust-disks` with an emptied replica that had started twice | 29 acknowledged writes lost | The file `incomplete` outlasts the process, until the replica votes |
| All directories copied back by hand | Token 53 after 100 | A copy counts as a restore. A jump at every cold start would also cover snapshots, but would make each start depend on the clock |
| `up` without `--machine` in one stale directory of a loopback cluster | The older state | Refused |
| One current directory put back into a group that runs on old copies | It joined the old history | The command refuses. The log itself does not |

A majority of emptied machines beside a stale one still serves the older state. The log could refuse a recovery in which a majority has lost
its disks, but that would also stop the cases that the sequencer and the shards can witness for each other. It needs both sides to report the
loss in their comparison, and is not built.

For upgrades, the old release and the new one each recovered a copy of the same killed directories.

- 41 log entries differed in one run, whose positions were not kept. In six repetitions two differed, in their last 1,451 and 1,168 entries. Both had the same
  entries in another order, after the last position that the recording clients had seen. Entries that have no position at the kill can be ordered either way.
- Three retries became `expired`, with an `outcome_window` of 65,536 under which the old release already refused a third to a half of all retries. The two that were
  inspected were conflicts. By reading, every shard of a transaction now looks for its outcome, and any shard's `expired` outranks a conflict.

## Concurrent and interrupted commands

A third model that wrote none of the store made mistakes on release builds of `58ef56c`, mostly with 2 shards × 3 on loopback and tmpfs.
Three HTTP clients recorded puts and transactions. Afterwards every acknowledged key was read, the log was compared with the
acknowledgements, and the last 30 commits were sent again. Each case ran once.

| Mistake | Result | Fix |
|---|---|---|
| `restart` on four machines at once, with the fifth down | Two replicas stopped together, and the shard waited for the fifth machine | Maintenance locks |
| `move` beside `restart`, with a replica down | The same | The same |
| `restore` on two of three machines | Exit 0, and the store served the third machine's newer data | The group waits for every machine |
| `restore` of a backup with truncated segments | Exit 0; the store then refused to serve | Checksums in `backup.json`, verified before anything is replaced |
| `backup` after the nodes' files were deleted | Exit 0, with no data | Refused |
| `backup`, `restore` or `accept-loss` with an outdated `tls/` | Exit 0, while the other machines served | A node that fails the handshake counts as running |
| SIGTERM to `backup` | Every node stayed paused | The command resumes them first |
| An expired `node.pem` | `certificates renew` refused, even with the cluster down | Without a running node, only the result is verified |
| `replace` again, after one that had not started its nodes | Exit 0, no output, nothing started | It starts them |

Checking the majority again just before a stop would only narrow the race: a dead host delays each status query by 3 s, so the other
answers are that old. Each command therefore locks the group's replicas, in index order. The lock is volatile, but the stopped replica's
peers are a majority, and keep it. It is renewed each second, so that a killed command blocks others for only 10 s.

These lost nothing and gave no wrong answer:

- Exchanged or duplicated node directories; a directory or `cluster.json` of another cluster; a stale manifest; a copy of the data directory.
- Other shard or replica counts, misspelled parameters, and zero for each retention and checkpoint parameter.
- Deleted or truncated segments on one replica at a time. A truncated shard without replicas was refused as behind the sequencer.
- Killed or concurrent `init`, `up`, `restore` and `replace`; a file size limit during `backup`, `restore` and a node's writes.
- Deleting every file of all running nodes. They went on acknowledging commits into unlinked files, and a rolling restart recovered
  all 93. A crash would have lost them, so since `d317f9c` a node exits instead.
- Deleting the old segments of a running leader, and then moving a follower. A return from `38696e5` to 0.3.0 and back.
- 56 malformed or borderline requests over HTTP and the command line, and 85 variants of topology and workload files.

Not fixed: nothing warns before a certificate expires, and afterwards the cluster must stop.

Three more were fixed later. With several segments deleted on all replicas, the store still acknowledged a commit, and refused to serve only
after a restart; the log now verifies its files. With `pids/` deleted, `down` printed "Stopped 0 nodes" while the nodes ran; commands now also find a node by its
working directory and its standard input in `/proc`. The lock of its data directory would also have matched an application that embeds the node.
A start with another cluster's `cluster.json` assigned an empty node directory to that cluster; `markers/` now prevents that.

### The stuck `nominate_successor`

Six restarts of 6 shards × 5 reproduced it, and the same for `recover`. Every such entry waited for "the message that starts" its part, and
was gone after `abandon_timeout`. A vote may overtake the nomination, so the successor buffers one for which it has no frame. It cannot tell
that from a vote that arrives after the majority has ended the frame. Nothing waits for the entry, so the status no longer lists it.

### Disk use at a steady load

The run of 30 minutes on separate machines grew by 1.5 MiB a minute for each replica over its last ten minutes. This one repeated its load
for each shard on 2 shards × 3: `small.toml` with 6,400 commits a second and 312,500 keys, a `batch_interval` of 15 ms, on tmpfs, at `58ef56c`.

| One replica of each shard, MiB | Minute 7 | 13 | 19 | 25 |
|---|---|---|---|---|
| Directory | 532, 504 | 625, 577 | 625, 609 | 625, 609 |
| The preceding peak of `wal_retained_bytes` | | 567, 539 | 556, 559 | 557, 557 |

It is no leak. The retained log returns to about 405 MiB after each peak, with a period of 6 minutes. By reading, passes are four times as far
apart while the global log retains more than the checkpoint does, and the checkpoint falls behind before eight faster passes advance it.
Freed segments are kept for reuse, so the directory stays at the highest peak, and grows by a segment of 16 MiB whenever a peak is higher.
One such segment for each replica in ten minutes would give the observed growth; that run was not repeated. The directory is about 50% larger than the log needs.

## Before release 0.4.0

A fourth model that wrote none of the store recorded 668,229 operations under 855 faults ([results](../docs/internals/testing.md#results)), and made
19 operator mistakes on three loopback machines. The mistakes that were fixed earlier lost nothing: an emptied majority beside a stale replica,
a partial restore, deleted segments, directories that were copied back, and `down` without `pids/`. Three faults were new.

| Fault | Result | Fix |
|---|---|---|
| Two machines rebuilt from the manifest that `init` wrote, beside a stale third | 30 of 60 commits lost | A replica in term 0 that learns of an entry or a leader has lost its disk, since the bootstrap needed its vote. It adopts no term from a pre-vote, or the other empty replica would hide that |
| `cp -a` of running nodes, written back over their files after a kill | 30 of 60 commits lost | The progress record kept its inode. Its id now includes a symbolic link, which `cp` replaces. The change time would also have flagged `chmod` |
| A leader stalls between reading its clock and its sockets | Leases expired up to 102 ms early, in 4 of 8 runs | Keyed timers count from the time of the last message. Advancing the node's time instead would fire election timers before the waiting input is read |

The first version of the first fix also flagged a replica with entries, and so masked the mutation `volatile-term`. That fix has a cluster
test, but no scenario or mutation of its own. It then failed `ranked-bootstrap`, which passes now that a replica of rank 0 in term 0
yields to a candidate with a term.

Stopping a shard for 60 ms of every 150 ms reproduces the early expiry: 31 of 3,346 leases with a `ttl_ms` of 100 ended early, the first after 60 ms.
With the fix, none of 3,939 did.

Not fixed: after `restore` of an older backup on two machines and a newer one on the third, the store serves the newer one without a warning.
After any violation in the log order, porcupine-rs searches without hints; it took up to 15 GB and was stopped.

## Four faults that had exposed bugs

None of these was in the test. The schedules `machine-faults` and `shortages` have them. Each mutation undoes one fix, and was run with three seeds.

| Fault | Mutation | Each of the three runs |
|---|---|---|
| A former process keeps running beside its successor, and alone reaches the leader | `former-process-keeps-voting` | A stale read |
| The second start after a power loss that discards frames of the metadata files | `metadata-frame-of-another-batch` | A node panicked at its start |
| All replicas of a group start while their reads fail | `read-error-discards-the-log` | Every replica set its log aside |
| A shard fills its disk limit, and is emptied | `only-writes-advance-a-checkpoint` | No commit within 120 s |

The power loss is that of the shim, which here also skips the background syncs of the metadata files. No file system is shut down. The shortage is one of disk, not of memory.
The first run of the failing reads found [a new bug](bugs/transient-read-errors-stall-group.md).

A restored backup is not compared with the log, since the restored cluster decides the running commits by itself. It must have each commit that had ended before the command, no refused or later one, and no part of a transaction.

## A false violation after a shortage

In one loaded run, the schedule of shortages reported a stale read: a lease was absent, and no entry of the log had freed it. The log ended three positions after the last entry that the test had read.
The final read of the retained log began at a position that expired just then, and skipped the rest of its 4,096 positions, among them those three expiries. It now continues at the new first position.
