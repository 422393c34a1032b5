# Followers that yield to a congested disk

## Problem

`fleet.toml` writes five copies of every commit to one disk. At 206,000 commits a second its p99 is 55 to 90 ms in most seconds, but nearly every run of 60 s has a period
of 7 to 35 s with latencies of seconds, and some have failed commits. All runs are from otherwise idle 32-core AMD EPYC virtual machines, with 10 million keys.

The periods began at similar times, so checkpoint passes were suspected. They are not the cause:

| One run each | Written before the period, MB/s | During it | Commit p99, ms | Failed commits |
|---|---|---|---|---|
| Default | It began with the load | 231 to 389 | 8,552 | 92,908 |
| `checkpoint_bytes` of 100 GB, so no pass | 417 to 444 | 289 to 412 | 1,561 | 20,764 |

The host throttles the disk for a while, to about 300 MB/s. Of the 430 MB/s, about 336 are changes, 22 padding, and most of the rest inodes, which are overwritten.
So [no encoding or padding](bytes-on-disk.md) gets below the throttled rate. But a commit needs only three of the copies, which are about 260 MB/s.

## Options

| Option | Against |
|---|---|
| Fewer syncs, or no padding | Saves at most 6% of the fresh bytes |
| The leader holds the output to its [surplus](pacing.md) for seconds | The hold includes heartbeats, and a dropped round makes the follower pull from the leader's disk |
| The idle class of `ioprio_set` | `mq-deadline` serves it only while no other request is in flight, so it would starve on a healthy disk too |
| A follower pauses, and then writes all its changes as one record | The same bytes, in bursts |
| **A follower queues records, and writes them at a rate that falls with its sync time** | Below |

Only the last was built. It is a scavenger in the sense of LEDBAT (RFC 6817), with the sync time as the delay.

## Design

The log tells the runtime its last index and its commit index. A follower may pause only while the commit index exceeds what it has synced, so a majority has been
faster, and at most a minority pauses. It stops pausing when the commit index has not risen for 300 ms, when a peer disconnects, and when it leads or stops.
To the protocol this is a slow disk, since every acknowledgement still follows its sync. The checker therefore needs no new case. The simulation has one, because
a node had never had several unsynced records.

The queue holds at most 12 MiB, which lies below the `backlog_bytes` at which a role sheds messages. It is off below 32 replicas on a host, where a slow sync is
not the neighbours' doing, and beside witnesses, which would store what the full replica defers.

## Results

`fleet.toml` at 206,000 offered for 60 s. A pause is a multiple of the time by which a sync exceeded 10 ms. The last two rows are from different hosts than the first two.

| Build | Commit p99, ms | Failed commits |
|---|---|---|
| Off, between the runs of the next row | 2,490 | 0 |
| A multiple of 40, records of 250 ms | 279; 259; 538 | 0 |
| A multiple of 200, records of 500 ms (kept) | 166; 135 | 0 |
| The same, alternating with 0.5.0, which had infinite, infinite and 705 | 3,795 with 5.6 stolen cores; 236; 321 | 274; 0; 0 |

While the queues grow, the p99 of a second was about 190 ms with the first multiple and 150 with the second. It rises to 300 ms and more once they are full. The target of 150 ms is missed.

In `fleet-packed.toml` the sequencer has no witnesses, so its followers defer too, although they write little. The packed p99 was 205, 61 and 93 ms with this change,
two of them with 6 to 9 stolen cores, against 41, 48 and 68 on another host before it. We guessed that the sequencer missed its spare follower, and turned deferral off in
clusters with witnesses (fe318cd1). Alternating runs did not confirm that:

| Build | Commit p99, ms | p50, ms | Stolen cores | The disk probe's longest sync, ms |
|---|---|---|---|---|
| The sequencer's followers defer | 738; 97; 46 | 40; 19; 18 | 4.3; 0.4; 0.4 | 187; 15; 13 |
| No node defers | 145; 318; 336 | 22; 17; 20 | 0.7; 0.1; 0.3 | 22; 308; 103 |

The three worst runs had stalls of the disk, so the host decides more than the change does. It showed no gain, and was reverted.

## Costs

- **It postpones bytes, and saves none.** A disk that stays below the demand fills the queues in about 12 s, and the latency is then what it was without them.
  A run can end with up to 1.5 GB unwritten.
- Meanwhile an acknowledged commit is on three disks for up to 16 s, where it was on five within 100 ms.
- If one of the three fails, a follower first writes up to 32 records. With a quarter of all syncs slowed by 25 ms, and queues of 4 to 8 MiB, the worst latency was 0.7 s
  when every shard's leader was killed, and 1.5 s when two leaders were paused. That run also killed all nodes, and lost no commit.
