# The store on separate machines

## Problem

Every earlier run shared one kernel, one disk and loopback, and few used TLS. Two questions need
separate machines: whether acknowledged commits survive a power loss, and which rate the 1,000-node
fleet holds at a commit p99 of 50 ms on at most 200 cores. The target is 200,000 per second for 30
minutes.

No fault lost a commit. **The speed target is missed.** The fleet served 190,000 commits per second for
30 minutes, at a p99 of about 270 ms, and no measured rate held a p99 of 50 ms. The closest was 40,000
per second, at 50 to 68 ms.

## Hardware

AMD EPYC virtual machines with 4 GiB per core, and ext4 on a loop device of 8 GiB. All connections use
TLS. Packets pass through a user-space tunnel that runs on each machine's own cores, and an idle round
trip takes 2 ms. The hosts are shared: processor speeds differ by up to a factor of two, and in
every sample some machines lost more than half a core to CPU steal. Each figure is from one run, so
differences under about 20% mean little.

## Durability

Eight shards and the sequencer had one replica on each of five 2-core machines. Two more machines ran
a gateway and three storage nodes each, and one ran the load. `checkpoint_bytes` was 4 MiB, so that
faults met checkpoint passes. The build was bf72eeb. The load was `file-system.toml` without its own
faults, at `--rate 5000 --duration 200 --read-back`.

**989,534 commits were acknowledged, and 2,567,243 reads and scans answered. All were verified against
the log, as was every key afterwards: no violation.** There were also 180,737 conflicts, 30,194
refused commits and 129 that timed out.

| Fault | Effect on commits, at a resolution of 250 ms |
|---|---|
| Power loss of one replica machine, and 1 s later of a second | Back to the offered rate within 0.75 s |
| Power loss of all five, twice | Back to the offered rate 1.5 s and 3.7 s after the start command |
| Power loss of all seven servers | Back 2.5 s after the replicas' start command, 0.6 s after the gateways' |
| Two replica machines and one gateway cut off for 7 s | The other gateway served after 0.5 s; full rate 1.6 s after the heal |
| Two replica machines receive nothing for 7 s | Back within 0.75 s |
| Two replica machines can receive but not send for 7 s | Erratic, at times under 10% of the rate, until 3.7 s after the heal. The cause is not known |
| Two replica machines paused for 6 to 7 s | Back 0.5 s after the second pause |
| The replicas' clocks stepped by up to 2 hours, and back | None visible |
| Two disks limited to 100 operations per second for 11 s | None visible |
| One disk full for 20 s | None visible. Three of its nine nodes exited with the error, and rejoined after a restart |

A power loss here kills the processes without closing their connections, and drops the unsynced page
cache. It keeps direct writes, which the write-ahead log uses. So the test shows that no commit is
acknowledged before its write, and that recovery works, but **it could not detect a missing
`fdatasync`**. The machines lose power within a second of each other, not at one instant.

## The fleet

| Machines | Cores each | Ran |
|---|---|---|
| 25 | 4 | 64 shards of 5 replicas |
| 5 | 4 | The sequencer's replicas, and 651 storage nodes |
| 16 | 3 | One gateway each |
| 8 | 4 | One load process each, and a gateway for its log reader |

[`machines.toml`](../protocols/metastore/topologies/machines.toml) is this topology with the final
settings, less the last eight gateways. Each load process ran `reference.toml` with an eighth of its
rate, clients and connections, and `coalescing_threshold = 2000`. One assigned the 10,000 leases.
Each process verifies its answers against the whole log, so the store served **eight log readers,
where the workload has one**. Percentiles are per process, and are given as a range over the processes.

### The run of 30 minutes

It offered 208,000 commits per second on 10 million keys, with `max_coalescing_delay_us = 3000`. The
nodes were build 4f035f7 with `--profile production`.

| Measure | Result |
|---|---|
| Acknowledged commits | 341,982,392, or **189,975 per second**: 196,783 in the first minute, 184,586 in the last |
| Commit p50; p99; p99.9 | 62–74 ms; **259–277 ms**; 426–442 ms |
| p99 of transactions on all 64 shards | 465–500 ms |
| Conflicts; refusals; timeouts | 32,398,889; 53,838; 0 |
| Reads | 1,123,012,117 |
| Leases | 5,880,590 renewals, 596,342 handoffs, no loss |
| Violations | None. Five processes verified every answer, and one of them read all keys back |
| Answers not checked against the log | 441,840,147, of the other three processes |
| Elections without an injected fault | 2, at shards |
| Disk of a machine with 13 replicas | 3.9 to 4.0 GiB after 5, 16 and 26 minutes |
| Cold restart before the run, from SIGKILL of all nodes | All 1,000 serve after 9.6 s, and after 8.7 s in another trial. The page cache was kept |

Three log readers fell behind the retention, after about 1, 3 and 12 minutes. Their processes no
longer learned the versions that others wrote, so 14 to 23% of their commits conflicted, against 1.3
to 2.8% in the other five. That accounts for most of the gap to the offered rate. It also lightened
the load on the store.

Latency rose at the end: the median of the per-second p99 was 130 to 148 ms over the run, and 205 to
226 ms over its last five minutes. Right afterwards, 12,000 commits per second through local gateways
took 52 to 58 ms at p50 and 105 to 111 ms at p99, and reads only 17 to 22 ms at p50. Before the run,
commits had taken 9 to 12 ms longer than reads. That points to the sequencer. **Whether its host had
become busy, or its cost grows with its uptime, is not known.**

### Where the time goes

A 20 s sample from the fifth minute of that run, summed over the machines:

| Consumer | Cores |
|---|---|
| The virtual machines' packet relays | 53 |
| Kernel workers, for the loop device and the network | 18 |
| Shards | 25 |
| Gateways, for the load and for six log readers | 8.7 and 3.0 |
| The sequencer's leader, and the storage nodes | 1.1 |
| Load processes | 5.3 |
| Stolen by the hosts | 7.3 |

No node process exceeded 62% of a core. The bottleneck is the delay of the tunnel. A commit takes 4.5
round trips in sequence: client to gateway, the three legs from gateway to shard to sequencer to
gateway, and two majority rounds. Under this load a ping from a gateway's machine took 3 to 7 ms at
the median and 8 to 21 ms at p98. From a load machine, where it queues behind pages of the log, it
took 16 to 53 ms at p98.

Pacing trades one delay for the other: a shorter interval sends more packets, which queue longer. The
packet rate follows from the connection count and the intervals far more than from the commit rate, so
a lower rate buys little.

### What was tried

These runs lasted 10 to 20 s on 2 million keys, except the last. Intervals are in milliseconds: the
shards' `batch_interval`, `cut_interval`, and `max_flush_interval` at replicas and at gateways. The
build changed between some rows, and most rows change several settings, so no gain is isolated.

| Offered | Intervals | Change | p50, ms | p99, ms |
|---|---|---|---|---|
| 200,000 | 6, 4, 4, 4 | Log readers at the load's gateways | 51–57 | Infinite: 2% refused |
| 50,000 | 6, 4, 4, 4 | The same | 37–41 | 136–174 |
| 200,000 | 5, 4, 0.5, 3 | Separate gateways for the readers | 55–63 | Infinite: a retry storm |
| 200,000 | 6, 4, 1, 3 | `reply_timeout = "4s"` | 65–74 | 440–460 |
| 200,000 | 6, 4, 1, 3 | Rarer checkpoints; four load processes | 54–68 | 195–241 |
| 200,000 | 6, 4, 1, 3 | Eight again; at most 3 or 4 leaders per machine | 54–63 | 107–128 |
| 210,000 | 7, 5, 1, 4 | `surplus_replica_interval = "20ms"` | 69–80 | 138–160 |
| 200,000 | 6, 4, 1, 3 | Local gateways: one on each load machine serves its load | 51–149 | From 161; five saturated and refused |
| 100,000 | 6, 4, 1, 3 | Local gateways | 39–57 | 67–147 |
| 40,000 | 6, 4, 1, 3 | Local gateways | 30–38 | 48–89 |
| 40,000 | 4, 3, 0.5, 2 | Local gateways; 60 s on 10 million keys | 30–40 | 50–68 |

The wrong guesses were that the pacing intervals made up the latency, that fewer syncs would lower it,
and that local gateways would. Eight local gateways save a round trip but saturate, and more of them
need more load processes, each with its own copy of the log.

One gateway machine, which lost half of its cores to steal, was replaced after the third row.

## Defects that these runs found

| Defect | State |
|---|---|
| Certificates used P-384, at 3 ms of CPU per handshake. `cluster status` reported hundreds of serving nodes as unreachable | Fixed: P-256, and `status` uses all cores. Ed25519 failed, because OpenSSL 3.0 cannot load the keys that `ring` writes |
| With TLS, the load started before its handshakes had ended, which added 300 ms to the first requests | Fixed |
| A retry storm. After a failover the hot shard answered nothing in time until the load stopped: it received 7 million messages, 30 times as many as other leaders. Presumably its replies queued for longer than `reply_timeout`, then 1 s, so each request was sent ten times | Not seen again with 4 s. The default is now 2 s with a backoff, which was not measured here. A shard still admits requests whatever its output queue holds |
| Nothing balances leaders over machines. The machine with the most had a ping p98 of 22 ms, and those without any 3 to 7 ms | Since addressed by [ranks](leader-placement.md). Before the later runs, each machine's leaders beyond three were paused until others were elected |
| Each load process must receive the whole log, 70 MB/s at this rate, and on a slow machine it falls behind the retention | Fixed: one process follows it and [forwards digests](load-generator.md#one-log-reader-for-several-processes) |
