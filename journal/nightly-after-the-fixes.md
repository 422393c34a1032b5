# The nightly suite after the fixes of 0.7.0

## What it found

The suite had not run since the checker's faults and continuation changed. A first pass on 890536e6 took the 233 shortest of the scenarios beyond the quick suite, with 90 s each on a loaded machine. Four did not pass for another reason than time.

| Scenario | Cause |
|---|---|
| `accepted-loss-of-a-decision` | [A bug](bugs/accept-loss-splits-transaction.md): a shard that `accept-loss` had missed aborted its half of a transaction |
| `reservation-without-sequencer` | [A bug](bugs/repeated-reservation-misses-wakeup.md): a missed notification |
| `full-archive-queue` | Its model required the whole log in one page, although a timeout may shorten it. It now compares a prefix and the log's end |
| `renewal-of-unordered-token` | The continuation created the cut that the scenario leaves out. It now uses `omit_procedure` |

## The run on 18d8f59c

One 32-core machine ran it for about 20 minutes beside other load, with stored results, three threads and a cache of 3 GiB for each scenario. The shortest scenarios came first, and those of the changed protocols before others.
Of the 308 scenarios beyond the quick suite, 223 passed. None failed; the others were not started, or were stopped with the run. The suite's mutations and `--require-coverage` were not run.

I first ran it with the idle scheduling policy, and assumed that it took only spare cores. It took 13 of 32, since the kernel groups processes by session before it applies that policy.

## The run on c8ab6892

The checker's variants, retries and leaks had changed, so the suite ran again, for 20 minutes beside other load. Each scenario had three threads, 8 or 9 GiB, and a cache of 3 GiB. A later commit only adds a gauge to the log.
Of the 310 scenarios beyond the quick suite, 242 passed, and none had a violation. `two-timeouts-with-losses` reached that memory limit. The others were not started, or were stopped with the run. The mutations and `--require-coverage` were not run.

| Crate | Passed | Without a result |
|---|---|---|
| lease | 7 of 21 | `counted-race-10`, `counted-race-with-readers`, `counted-sixty-in-flight`, `counted-two-wide-writes`, `direct-race-10`, `race-10`, `race-2`, `race-3`, `race-4`, `race-5`, `race-6`, `race-7`, `race-8`, `race-9` |
| metastore | 91 of 102 | `always-busy-shards`, `busy-shards`, `replicated-archive-with-failover`, `three-failovers`, `three-replicas`, `transaction-with-two-failovers`, `transactions-and-failover`, `transactions-and-read`, `transactions-and-write`, `two-failovers`, `two-transactions` |
| replicated-log | 119 of 141 | `bootstrap-13`, `elections-and-restarts-13`, `figure-8-13`, `figure-8-3`, `many-elections-13`, `many-elections-14`, `mixed-13`, `mixed-14`, `recovery-5`, `replacement-and-two-rejoins-3`, `restarts-13`, `transfer-13`, `transfer-14`, `transfer-and-election-13`, `transfer-and-election-14`, `two-probes-2`, `two-rejoins-13`, `two-rejoins-14`, `two-transfers-13`, `two-transfers-14`, `witness-elections-3`, `witness-pipelined-failover-5` |
| textbook-two-phase-commit | 2 of 3 | `two-timeouts-with-losses` |
| two-phase-commit | 15 of 35 | `contention-10`, `contention-12`, `contention-4`, `contention-5`, `contention-6`, `contention-7`, `contention-8`, `contention-9`, `counted-contention-10`, `counted-contention-11`, `counted-contention-12`, `counted-contention-2`, `counted-contention-3`, `counted-contention-4`, `counted-contention-5`, `counted-contention-6`, `counted-contention-7`, `counted-contention-8`, `counted-contention-9`, `sixty-four-shards` |

All those of the other crates passed.
