# The nightly suite on one commit

## Question

Does the whole nightly suite, with its mutations, pass on one commit from an empty cache? It has not run since the log
became pipelined and got witnesses. At 0.5.0 it took 21 processor hours, and six of its searches each needed over 17 GiB,
so one busy 32-core machine cannot answer within a working day. Separate machines also test `--partition` and `--merge`.
