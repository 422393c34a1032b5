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
