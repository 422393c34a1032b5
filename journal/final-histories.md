# Histories of release 0.5.0

A model that wrote none of the code recorded these at `9d23d1f` and `36df4ab`, on one shared machine with 32 cores. Its checkers reported all 23 deliberate corruptions. Each run was made once.

**Small clusters.** 23 histories with 555,449 requests had no violation. Their overlapping faults were kills, pauses, partitions, broken links, power losses, damaged logs, and old and empty disks.
Ten of them ran at `36df4ab`.

**The fleet.** Seven runs had every answer verified, no violation and no lost lease. To fit into 45 GB they used 300,000 keys, and six had values of 32 bytes. That limit ended two further runs.

After a sequencer outage of 60 s, commits resumed within 2 s with each of three workloads, and within 12 s after all nodes were killed. The nodes needed at most 21 GiB.

| Workload | Commit | Offered | Failed commits with overlapping minority faults | In 20 s without faults |
|---|---|---|---|---|
| Reference | `36df4ab` | 200,000 | 322,400 | 0 |
| `directories.toml` | `9d23d1f` | 200,000 | 952,654 | 0 |
| `directories.toml` | `9d23d1f` | 100,000 | 0 | Not run |
| `mostly-transactions.toml` | `9d23d1f` | 100,000 | 0 | 0 |

The sampled failures were refusals as `overloaded`. Other work loaded the machine, so these runs do not show whether an idle one has the capacity.

**Broken links.** In 2 of 96 cases on three and five machines, a transaction on all shards took over 5 s: 5.11 and 5.20 s, both in runs beside the fleet. The 57 cases without the fleet took at most 2.8 s.

**Not examined.**

- The similar times of those two cases suggest a second timeout.
- Stored data grew to 15 GiB during the sequencer's outage, without any commit.
- `mostly-transactions.toml` served 4,000 to 74,000 commits a second in the 10 s after the cold restart, against 100,000 before.
- With values of 256 bytes, the catch-up of 128 replicas coincided with turns of 3 s and deposed leaders.

## Later runs

Two further models recorded small clusters. At `42a261b6`, 86 histories had 3.5 million answers and about 4,600 faults, and no lost data or wrong answer.
The faults were kills, pauses, partitions, packet loss, slow disks, clock jumps, power losses, and old or empty disks on a minority.
Seven of the histories had refusals that the checker did not expect, and three of those an incomplete final log.

| Promises | Requests and faults | Result |
|---|---|---|
| Commits, reads, scans, the log, leases and retries | HTTP, both Rust clients, Python and the command, under all of those faults | Held |
| Bounded memory of outcomes | 12 million clients on one shard, wipes and a restart | 300 to 340 MiB; no retry applied twice |
| Assigned leases | 59 rounds under kills, pauses and partitions | Held |
| Detection of lost data | 75 starts of a group on old or empty disks; 8 rollbacks of every disk beside running clients | No wrong answer |
| Isolation and limits | A partitioned gateway, a stopped shard or sequencer, 20 limits, a flood of scans | Held |
| Choice of gateways | Unreachable, silent, slow and refusing gateways | Held, but see the rates below |
| Fault schedules | Wipes, and an operator's faults | [One bug](bugs/bench-undoes-operator-fault.md) |

At `b12b4956`, 9 histories with 362,309 requests and 498 faults had no violation. Three upgraded a cluster of 0.4.0.

**Not examined.**

- While every gateway refused, Python sent about 7 retries a second and Rust about 5, against the documented 4.
- On the shard with 12 million clients, a wipe of the leader just after another replica's rejoin cost about 17,000 commits, once, on a loaded machine.
- With a `wait_timeout` of 40 ms and a low `reply_bytes_per_second`, an idle store refused one `read_log` ten times.
