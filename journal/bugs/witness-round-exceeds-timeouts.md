# The round of the witness exceeded the timeouts for the sequencer

**Found by** a model that wrote none of the code, reviewing [the witness](sequencer-rollback.md) with slow disks.

**How it showed.** With syncs of 700 ms at all shards, 13 of 60 reads of two keys and 10 of 60 scans failed. Version 0.6.0 served all.

**Cause.** The waits for a snapshot, a cut and a verdict now included a shard's round, within timeouts that allow only for the sequencer. A snapshot that did get its witness was then older than `version_retention`.

**Fix.** A query waits for the witness of its snapshot after the shards have answered, and as long as a retry waits for a shard. The longer wait alone still failed 10 reads. After the timeout for a cut or a verdict, a batch or transaction waits for the cuts that have already arrived.
Lease operations and rerouted requests still retry instead.

**Test.** `slow_witnesses_fail_no_read_of_several_keys` in the store's simulation.

**Result.** In one run no read or scan failed, and their medians were 1.8 s and 1.6 s. A put took 2.7 s instead of 1.4 s.
28 of 60 transactions still failed, against 0 to 22 in three runs of 0.6.0. That cause was not found.
