# Both layouts on separate machines

## Questions

One machine saturates its disk and its 32 cores below 500,000 commits a second, and has no network delay. So it cannot answer these:

1. Which node saturates first in the packed layout on 200 cores, and at what rate?
2. What do the pipelined log and the other changes of the commit path gain with a round trip of 2 to 3 ms?

`bench/measure_machines.py` runs each measurement.

## Hardware

42 virtual machines with 200 cores on shared hosts, with TLS: 25 of 4 cores for the shards and four of the sequencer's replicas, one for its preferred leader, one for all storage nodes,
14 of 6 cores with a gateway and a load process each, and one of 8 cores for the log's reader. Packets pass through user-space tunnels, and an idle round trip takes 2 ms.
The workload is the reference, with `--max-coalescing-delay 1000`.

## Before the redesign

Each row is one run of 12 s, or 15 s for release 0.5.0. No answer was wrong.

| Build | Groups × replicas | Offered | Commits/s | p50; p99, ms | Failed | Log reader's lag, s | Stolen cores |
|---|---|---|---|---|---|---|---|
| 0.5.0 | 64 × 5 | 206,000 | 201,048 | 43; 194 | 0 | 2.0 | 40 |
| b65ef804 | 24 × 3 | 25,000 | 24,964 | 20; 63 | 0 | 0.1 | 32 |
| b65ef804 | 24 × 3 | 206,000 | 203,482 | 34; 194 | 0 | 0.6 | 37 |
| b65ef804 | 24 × 3 | 500,000 | 453,300 | 118; 1,807 | 0 | 10.9 | 41 |
| b65ef804 | 24 × 3 | 900,000 | 529,665 | 669; infinite | 2,658,035 | 13.1 | 40 |

- The gateways saturate first, each on its one thread at about 38,000 commits a second, with 84 cores idle.
- The load generator takes versions from the log's reader, so its lag made 8% of the commits conflict at 500,000.
- The sequencer's leader left its own machine for a shard machine in both runs that were examined.
- Two attempts gave no result. In one, `up` failed on four machines, and its message was lost. In the other, the third load on one cluster could not assign its leases, because about half of the storage nodes did not answer for 120 s.

## After the redesign

`docs/performance-machines.md` at 725e212c has every run, on a second set of machines. **They show no gain**, and each comparison has only one or two runs.

- A wrong guess was that the gateways' threads had raised the saturation from 530,000 to 819,000. On the second set, release 0.5.0 also reached 809,000. Compare only within one set of machines.
- The model predicted 3 ms less from the window. The p50 at 206,000 did not fall in either layout. At 25,000 it is still 21 ms, and a read takes 16 ms, so most of the latency does not depend on the load.
- With 16 groups at 500,000 the log's reader lags by 6 to 8 s, against 2 to 3 s in 0.5.0 and 0.3 s with 32 groups. The cause is not known. A limit for each group, such as its entries in memory, would fit.
- Build B was slower than build A in the wide layout, under more steal. Its longer interval while rounds queue is the first suspect.
- The runs that were to separate that, and the witnesses, gave no result. The machine with over 900 storage nodes became unresponsive during a run of build B with 16 × 3, and stayed so. The cause was not examined.
  Spread the storage nodes over several machines.
