# The fault suite could not see an acknowledgement before the sync

**Found by** a model that wrote none of the code, running the ignored test `every_mutation_is_detected`.

**How it showed.** The mutations `acknowledge-before-the-sync` and `omitted-fdatasync` were missed with each of three seeds, and one run
passed outright. On `renewal-does-not-extend`, porcupine-rs had no verdict after 600 s, and its panic hid the violation that the replay
of the log had found.

**Cause.** After `PowerLossAfterPut` the store noticed that a shard had lost writes, and refused. That gives no wrong answer, and the test
counts nothing else. Rolling back the sequencer too had helped in half of the runs, and was reverted by accident with the shared ring. The
sync of the put could also end while the command that kills the nodes was starting. CI did not run the test, so nobody noticed.

**Fix.** The sequencer is rolled back again. The shards' pending syncs fail from the moment of the acknowledgement. If the store then
refuses, the run has failed; it first accepts the loss and reads, so the history shows the lost commit. Porcupine gets 10 s on a
history that has already failed. The seeds, the limits and the workload are unchanged. `.ci/run` runs both mutations.

**A second miss.** On an idle machine, `acknowledge-before-the-sync` was later missed with all three seeds. The fault measured the second of two puts,
700 ms after the first. Timing showed that the first was acknowledged after 4 ms and the second after 0.8 or 1.8 s: some replicas were still syncing,
so an idle one had time to store it. The power now fails after the first put if that is fast, and otherwise after a second one 3 s later.

**Cost.** CI builds the store's nodes twice more.

**A third miss.** At 6962e3f, two of three seeds missed `read-without-a-majority-round`. Its fault, `DeposedLeader`, ran once in a run. Repeated alone on the mutant, 3 of 24
got no answer from any deposed leader. The likely cause is a timer that expires in the pause and writes at its end, such as that of a lease: the reads then wait behind an uncommitted batch.
The fault now runs five times, and the later faults keep their random numbers.
