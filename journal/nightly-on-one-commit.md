# The nightly suite on one commit

## Question

Does the whole nightly suite, with its mutations, pass on one commit from an empty cache? It has not run since the log
became pipelined and got witnesses. At 0.5.0 it took 21 processor hours, and six of its searches each needed over 17 GiB,
so one busy 32-core machine cannot answer within a working day. Separate machines also test `--partition` and `--merge`.

## Results

Twelve virtual machines of 8 cores and 32 GiB ran it twice. The second run, on f9661a6a, passed 635 of 640 scenarios and caught all 352 mutations. Neither found a violation.
The passed scenarios took 5.4 machine hours. Together they miss 23 branches and 35 statements. [The manual](../docs/internals/nightly-suite.md) has the sizes.

| Scenario | Attempts |
|---|---|
| `elections-and-restarts-13` | Exceeded 30 GiB with a cache of 12 GiB. Passed in 1,723 s with 9 |
| `two-transactions` | Exceeded 30 GiB with a cache of 9 GiB. Passed in 1,439 s with 4 |
| `two-rejoins-13`, `two-rejoins-14` | 224,633 and 339,813 states after 65 minutes. 0.5.0 finished them with 736,965 and 441,702 |
| `two-failovers`, `three-failovers` | Exceeded 30 GiB, and then 44 GiB on a larger machine |
| The textbook example's `two-timeouts` | Exceeded 31 GiB. It was written before losses became a default. Without them it has its old 13.3 million states |

I first took the growth of `whole-store`, from 228,552 to 1,794,219 states, for a cost of the pipelined log. It dates from f829c7a0, which added the reports of terms to its scenarios.

The first run also found a fault of the checker: a checkpoint of 22 GB filled the disk, stayed there, and ended the whole share. A failed checkpoint is now removed, and the search continues.

## Second question

The checker has new reductions, the log and the core have changed, and there are scenarios for the unreached branches. Does the suite now pass from an empty cache, and reach
every branch? It took over 40 processor hours, so it again runs on separate machines of 8 cores.

On the sources of a62f0640, 682 of 689 scenarios passed within 50 minutes, and 372 of 373 mutations were caught; one had no result. None found a violation.
The new scenarios reach every branch of the earlier protocols. The 27 unreached ones are all in the control plane.

| Scenario | Result |
|---|---|
| `many-elections-13` | Exceeded 30 GiB at 3,330,679 states, although it fitted on f9661a6a; the cause is unknown. Passed in 954 s with 28 threads, 3,447,124 states and a limit of 70 GiB |
| `elections-and-restarts-13` | Stopped at the end. It had a cache of 4 GiB by mistake, and shared its machine |
| `replicated-archive-with-failover` | Stopped at the end, on one thread of a shared machine. It took 1,271 s on f9661a6a |
| `two-rejoins-13`, `two-rejoins-14` | Stopped at the end |
| `two-failovers`, `three-failovers` | Exceeded 30 GiB |

Searches that use one thread, and have no entry in `durations.toml`, held up their shares. I ran the scenarios behind them on other machines.
