# The time at which a peer writes to a leader

## Problem

With [rings](shared-ring.md) and 10 ms batches, the one-machine fleet had the same p50 as with 21 ms batches: 32 ms. Adding up
the hops showed why. A gateway wrote a whole round plus one or two of its turns before a leader's batch, which is 5 to 6 ms on a path
of 0.1 ms. Halving that lead time alone gained 3.4 ms.

## Decision

Each write names the batch that it is meant for, and the leader reports whether it missed. A miss raises the sender's lead time by 5%, and
other writes lower it, so that 0.5% miss. A rule from the round trip was rejected on paper: on one machine the delay is the sender's own
turn, which no round trip shows.

## Trials

The fleet on 32 cores at 206,000 offered, with 2 million keys. One load switched a constant every 4 s, so a cell is the median
of about six seconds of one run. Rows between two rules are from one run. The host withheld at most 0.8 cores, unless stated.

| Variant | p50, ms | p99, ms | Other | Kept |
|---|---|---|---|---|
| Fixed lead time of 6 ms, about the old rule | 33.9 | 56 | 19 misses a second | |
| **Learned**: 2.3 ms | 30.8 | 54 | 186 | Yes |
| Fixed 1.5 ms | 29.8 | 57 | 624 | |
| --- | | | | |
| Fixed 6 ms, over TCP instead of Unix sockets | 34.0 | 57 | | |
| Learned there: 5.4 ms, just after a slow start | 37.0 | 68 | The loop's worst run | |
| --- | | | | |
| A leader reads again before it takes its batch | 30.8 | 55 | The lead time fell to 1.6 ms | For that count. Its only direct comparison had 4.5 stolen cores, and was worse: p50 59 against 55 |
| A scheduler slice of 0.3 ms for replicas | 31.7 | 60 | Another run gained 1.4 ms | No |
| --- | | | | |
| Followers take turns in the surplus | 31.7 | 53 | 31,000 disk requests a second instead of 34,000 | No: four of six runs with it had 11 to 64 changes of leader |
| The same with 17 ms batches | 31.0 | 54 | 28.7 and 53 in another run | No |
| The same with 15 ms | 54 | 89 | 3 stolen cores | No |
| --- | | | | |
| Clients coalesce for 1 ms instead of 4 | 30.4 | 56 | 3 more cores | No |
| The same, and gateways at 1.5 ms | 32.0 | 58 | 4.5 more cores | No |

## The host decides the runs at full size

Three alternating runs of 0.4.0 (2a82c57) and of 0.3.0 on `fleet.toml`, at 206,000 offered for 60 s, as median and range:

| Version | Commits/s | p50, ms | p99, ms | Failed commits | Server cores | Stolen cores |
|---|---|---|---|---|---|---|
| 0.4.0 | 203,368 (202,717–205,362) | 232 (35–256) | 6,304 (395–8,344) | 36,981 (0–81,212) | 17.8 (17.0–18.2) | 0.1 (0–0.1) |
| 0.3.0 | 204,286 (184,322–205,414) | 227 (38–426) | 1,705 (173–infinite) | 0 (0–1,191,567) | 16.7 (16.3–18.2) | 0.4 (0.1–2.7) |

At this rate the result depends on the host's disk. The fleet needs 440 MB/s. In two runs of each version the disk sustained
only 365 to 402, and syncs took 28 ms instead of 4. In the first run of 0.4.0 it kept up from second 10 on, and the median second then had a p99 of
56 ms, against 70 in the same part of 0.3.0's first run.

All other runs with 10 million keys follow. Those with a switch varied constants.

| Host | Build | p50, p99 in ms | Stolen cores | Observation |
|---|---|---|---|---|
| A | Without a ring; with one | 550, infinite; 539, infinite | 5.3; 5.8 | |
| B | Without | 342, infinite | 0.2 | 377 MB/s, syncs of 44 ms |
| C | With; without | 64, infinite; 168, 1,004 | 1.5; 0.1 | Calm seconds with the ring: 44 to 54 |
| D, 30 s | 0.3.0, twice | 133, 1,517; 106, 877 | 1.7; 1.9 | A half more user time for the same work |
| D, 30 s | 026a400, twice | 108, 379; 507, infinite | 1.9; 6.3 | Eight calm seconds: 43 to 58 |
| E | On disk; on tmpfs | 68, 283; 27, 57 | 1.1; 0.2 | The core with the disk's interrupts spent 60% in softirq |

The three clean runs that 0.3.0 published (p99 66 to 72 ms) had a good host. The same build stalls on these.

## Wrong guesses

- That the ring was the best lead. The lead time was worth as much, at no cost.
- That the stalls were a regression. The alternating runs show them in both versions, though the new one failed commits in two runs of three,
  and the old one in one.
- That unpaced leaders make the first 250 ms of a load slow. They are slow with a fixed interval too, and not on tmpfs.
- That a gateway's interval falls to zero in a stall because its loop is saturated. A rule that kept the interval above 85% load
  changed nothing in two runs: the gateway was simply within its budget of calls. The rule was dropped.

## Next

- Bytes. The fleet needs 440 MB/s and the values alone 296, so only a different scheme, such as erasure-coded entries, gives real slack.
- In a stall the leaders take 500 turns a second instead of 230. A guess is that the log's reader falls behind the memory, and its reads of the archive
  then compete for the disk.
- Server CPU rose from 79 to 83 µs between the two versions' first runs, all of it in the gateways. Most of that is the writer thread: in three alternating
  runs of 10 s on 1 million keys, gateways took 6.3, 6.2 and 6.1 cores with it from a load of 50%, and 5.6, 5.5 and 5.7 with it for pages only. The p99 was 78, 94 and 67 ms
  against 70, 64 and 84. It now starts at 85%, a value that was not timed; all published figures have 50%.
