# Costs that grew with the number of groups

**Problem.** 1,024 groups of three on one machine did not serve within 150 s. The figures are single runs of `bench/measure_idle_groups.py` on a 32-core AMD EPYC beside other load.

| Cost | Cause | Change | Before | After |
|---|---|---|---|---|
| Start of 1,024 groups | After each claim the sequencer compared all claims, and named every awaited shard, each by a scan of the groups. It also asked all of them every 100 ms | It compares the new claim, counts more than 64 shards, and asks 640 a second | Over 150 s | 35 s |
| Idle cores for 1,024 groups | Each group probed its health eight times a second | Once a second while it is idle | 10.9, extrapolated from 512 | 6.9 |
| Private memory of an idle replica | The allocator kept what the start had used for the manifest | One purge after the start | 4.7 MiB at 512 groups | 5.2 MiB at 1,024 |
| A gateway's probe of a failed group, of 1,024 | One probe of all, in 500 ms for each 8 | The sequencer and suspected shards in each probe | Every 64 s | Every 0.5 s; an unused shard every 8 s |
| The sequencer's record of a cut | A delta encoded the whole ledger | It logs the cut, under `HAS_STABLE_CHANGES` | 79 to 117 µs and 30 KB at 200 shards; 22 to 32 µs if a fifth are active | 11 to 14 µs and 21 KB; 3 to 4 µs. Three alternating runs of `follower_rebuilds_the_ledger_from_its_records` |

The three changes of the first row were not measured apart. 512 groups started in 13 s without them, so the first guess, that the disk or the processes were the limit, was wrong.

**What remains.**

- The target of 4 idle cores is missed. A later run at commit 4150e4e9 and a load average of 21 to 31 served after 21.8 s, and idled at 7.9 cores.
  An idle group still has ten heartbeats a second, each of which wakes three processes, and the leader once more for `stall_timer`.
  Fewer would need a longer `election_timeout` in idle groups, and so a slower failover.
- Every node holds the whole manifest, and stores a copy. A replica had 2.5 MiB at 64 groups, so it grows by about 1 KB for each node.
