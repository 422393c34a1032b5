# The store on separate machines

## Problem

The target is 200,000 commits per second for 30 minutes, at a commit p99 of 50 ms, with TLS, on at most 200
cores. [The first attempt](#the-first-attempt) served 189,975 at a p99 of 260 ms, and left 442 million answers
unverified. The second served **204,326 for 30 minutes, with every answer verified, at a p99 of 158 ms: the
latency target is still missed**.
These are the runs of release 0.2.0; [faults-on-machines.md](faults-on-machines.md) has the later ones.

## Hardware

AMD EPYC virtual machines on shared hosts, with 4 GiB per core. Packets pass through a user-space tunnel on each
machine's own cores, which is two single-threaded relays in series. An idle round trip takes 2 ms. Processor
speeds differ by up to a factor of two, and CPU steal moves from host to host within minutes. **Each row below is
one run of 10 to 12 s, and the same settings gave a p99 of 55 ms and of 86 ms three minutes apart**, so only
large differences mean anything.

## Layout

A commit takes 3.5 round trips in sequence behind the gateway, and waits for two batches. The round trip depends
on the packets per second at each tunnel, and hardly on bytes: a UDP ping from a shard's machine took about 2.6 ms
at 6,000 sent packets per second, 4 ms at 13,000 and 8 ms at 22,000. A machine has one tunnel whatever its
size, so many small machines beat a few large ones, whose cores stayed 40% idle.

All rows offer 206,000 commits per second on 1 million keys. Latencies are the median over the load processes.

| Shard machines | Gateways | `batch_interval` | Ping p50 | Commit p50 | p99 |
|---|---|---|---|---|---|
| 10 of 8 cores, logs on a loop device | 12, on 6 machines of 8 cores | 6 ms | Not measured | 58 | 99 |
| 10 of 8 cores | The same | 12 ms | 4 | 48 | 85 |
| The same | 9, each on its own machine | 12 ms | 7 | 47 | 93 |
| 20 of 4 cores | 16, each on 4 cores | 8 ms | 3.9 | 41 | 80 |
| The same | The same | 12 ms | 3.2 | 38 | 71 |
| 25 of 4 cores | 12, each on 4 cores | 10 ms | 2.7 | 35 | 62 |
| The same, with gateways and sequencer on the hosts with the least steal | | 10 ms | 2.7 | 32 | 59 |

Each gateway shares its machine with one load process, so that hop is TLS over loopback.
With ten load processes on their own machines instead, one run of 10 s on 1 million keys and other hosts had a p50
of 49 ms and a p99 of 104 ms.

The log reader has its own machine and gateway. When it shared a gateway with a sixth of the load, that sixth had a
p99 of 190 to 370 ms, against 80 to 100 ms for the others.

## Settings

| Change, by itself | p50; p99 before | After | Kept |
|---|---|---|---|
| Logs on a loop device instead of the machine's disk. A sync takes 4.1 instead of 0.8 ms | 32; 59 | 41; 88 | No |
| `cut_interval` from 3 to 1 ms, with the sequencer's flush interval from 0.5 to 1 ms | 32; 59 | 31; 55 | Yes |
| `wake_paced_peers` at the sequencer, twice | 35; 86 and 30; 56 | 33; 77 and 29; 74 | Yes, for the p50 |
| No `surplus_replica_interval` at shards | 32; 59 | 37; 77 | No |
| `batch_interval` from 10 to 8 ms | 31; 55 | 32; 59 | No |
| `SCHED_BATCH` | 32; 59 | 33; 70 | No |
| Gateway and load process pinned to one core each | 30; 56 | 32; 82 | No |
| Reno instead of the kernel's BBR between machines, twice | 32; 77 and 48; 85 | 34; 76 and 48; 84 | No |
| An idle-priority busy loop on each core (8-core machines, loop device) | 56; 95 | 88; 161 | No |

The wrong guesses: that BBR's pacing delays the small batches, as it does on loopback; that keeping the cores awake
would help, as it does on one machine (here the syncs took twice as long, presumably because the loops compete with
the loop device's workers); and that a shorter `batch_interval` would shorten commits. Below the time of a round it
only stops the gateways from holding their output, which multiplies their packets.

## What sets the p99

One slow host. Each shard machine leads 3 to 5% of the commits, and each gateway carries 8%, so the p99 is that of
the worst machine. In consecutive runs, with small changes of settings, the pooled p99 was 59, 65, 187 and 328 ms, while steal on one shard machine
went from 0 to 2 of its 4 cores; the p50 stayed at 32 to 36 ms. Slow followers are already avoided. **A slow leader
is not**: it keeps its office as long as its rounds complete. Handing leadership to a faster replica is the next
thing to build. It needs a transfer without an election timeout, and a measure of slowness that a loaded but healthy
leader does not trip.

The 40 machines of the long run were chosen from 55 by their steal in the short runs.

## The run of 30 minutes

Build f73bfe3 acknowledged 367,793,265 commits and answered 1,112,376,356 reads, with 3,066,136 conflicts. The log
reader then read every key back. The storage nodes renewed leases 6,050,106 times and handed off 613,624.

Choosing hosts did not last. Two of the twelve gateway machines, one of them among the best before, lost 0.7 cores
on average, and the others at most 0.2. Their load processes could use no other gateway, and had a p99 of 281 and
443 ms. The other ten had 71 to 97 ms, and even the median process was within 50 ms in only
171 of the 1,800 seconds. Of all commits, 88.5% took at most 50 ms.

| Consumer, mean over the run | Cores of 160 |
|---|---|
| The tunnels' relays | 33.4 |
| Kernel workers, at least | 7.8 |
| Shards | 16.9 |
| Gateways | 8.6 |
| Load processes | 6.0 |
| Storage nodes, and the sequencer | 0.9 and 0.6 |
| Stolen by the hosts | 7.4 |
| Idle | 72.2 |

The machines exchanged 883 MB and 330,000 packets per second. A shard machine's anonymous memory was 1.9, 2.2 and
2.4 GiB after 5, 15 and 30 minutes; the run was too short to show where that ends.

## Faults

The cold restart ran under load on the cluster of the long run, with its logs: 4,561,576 commits were acknowledged
around it, and 1,439,880 were refused or timed out. A power loss can be simulated only on the loop device, and for a
whole zone only if the machines are grouped at their creation, so the other faults ran on a new cluster of 50 machines
of 4 cores, for 100 s on 10 million keys. Ten load machines and the log reader's machine stayed up. Between faults
the p50 there was 50 to 65 ms.

| Second | Fault | Commits per second, in thousands, for each half second from then |
|---|---|---|
| 19.5 | Power loss of zone a: 5 shard machines, 2 gateways and the sequencer's rank 0 | 39, 313, 248, 207 |
| 28 | Its nodes start | 203, 157, 77, 372, 204 |
| 51.5 | Zone c receives, but cannot send | 157, 162, 194, 164, 166, 166, 234, 269, 209 |
| 59.5 | The partition ends | 208, 182, 226, 208 |
| 75.5 | Power loss of all 39 servers | 102, 0 |
| 79.3 | All nodes start | 0 for 3.2 s, then 12, 51, 54, 144, 230, 359 |

**19,072,631 commits were acknowledged. Every answer was verified against the log, and every key was read back: no
violation**, as after the cold restart. Of 1,192,913 failed commits, all but 24 followed the last power loss.

- The 3 s of the partition match the load generator's `silence_timeout_ms`, after which the clients of the zone's two
  gateways move. The erratic behaviour of the first attempt did not recur.
- The cause of the dip after the zone's restart is not known.
- After a restart of all storage nodes no lease was held, because the load generator assigns them only once. After the
  power loss only 18 of the 662 answered its request for statistics, although all served. Presumably the surviving
  gateway sent it on connections that had ended silently; that was not examined.
- A power loss here kills the processes without closing their connections, and drops the unsynced page cache. It keeps
  direct writes, which the write-ahead log uses, so **it could not detect a missing `fdatasync`**.
  [docs/internals/testing.md](../docs/internals/testing.md#power-loss) has the test that does.

## The first attempt

Build 4f035f7 ran on 54 machines of 3 or 4 cores, with logs on the loop device, 16 gateways, and eight load
processes on their own machines. It offered 208,000 commits per second for 30 minutes, and acknowledged 189,975 at a
p50 of 62 to 74 ms and a p99 of 259 to 277 ms. The tunnels took 53 cores, kernel workers 18, shards 25 and gateways
12. The best p99 at any rate was 50 to 68 ms, at 40,000 per second. Eight gateways on the load's machines saturated,
and fewer syncs did not help.

A smaller cluster (8 shards, 5,000 commits per second, build bf72eeb) lost none of 989,534 commits in power losses,
partitions, pauses, clock steps of two hours, slow disks and a full disk. It recovered within 3.7 s of each, but was
erratic while two of five machines could receive and not send.

| Defect that it found | Fix |
|---|---|
| Certificates used P-384, at 3 ms of CPU per handshake. `cluster status` reported hundreds of serving nodes as unreachable | P-256, and `status` uses all cores. Ed25519 failed, because OpenSSL 3.0 cannot load the keys that `ring` writes |
| With TLS, the load started before its handshakes had ended, which added 300 ms to the first requests | It waits for them |
| After a failover the hot shard's replies queued for longer than `reply_timeout`, then 1 s, and each request was sent ten times | 2 s, with a backoff ([store-commit-path.md](store-commit-path.md)) |
| Nothing balanced leaders. The machine with the most had a ping p98 of 22 ms, and those without any 3 to 7 ms | [leader-placement.md](leader-placement.md) |
| Each load process read the whole log, and three fell behind its retention | One reader forwards a digest ([load-generator.md](load-generator.md)) |
| Latency rose after 25 minutes | Not explained, and not seen again: the p50 of each two minutes stayed within 30 to 37 ms |
