# The round of the witness exceeded the timeouts for the sequencer

**Found by** a model that wrote none of the code, reviewing [the witness](sequencer-rollback.md) with slow disks.

**How it showed.** With syncs of 700 ms at all shards, 13 of 60 reads of two keys and 10 of 60 scans failed. Version 0.6.0 served all.

**Cause.** The waits for a snapshot, a cut and a verdict now included a shard's round, within timeouts that allow only for the sequencer. A snapshot that did get its witness was then older than `version_retention`.

**Fix.** A query waits for the witness of its snapshot after the shards have answered, and as long as a retry waits for a shard. The longer wait alone still failed 10 reads. After the timeout for a cut or a verdict, a batch or transaction waits for the cuts that have already arrived.
Lease operations and rerouted requests still retry instead.

**Test.** `slow_witnesses_fail_no_read_of_several_keys` in the store's simulation.

**Result.** In one run no read or scan failed, and their medians were 1.8 s and 1.6 s. A put took 2.7 s instead of 1.4 s.
28 of 60 transactions still failed, against 0 to 22 in three runs of 0.6.0.

## The transactions

The first guess was that parts expired during the witness's round. A trace of each attempt in the simulation showed instead that the failed transactions had made none.
A probe waits for 1 s, and a shard with a round in progress answers only after that round and its own. After two late answers the gateway took the shard for stalled, and held its transactions back.
That was so in 0.6.0 too. Presumably the witness's writes only leave a shard idle less often.

A gateway now also pings each member that has missed a probe, and that answer counts however late it is. A stalled shard that has answered one of the last four pings gets transactions. Its share of requests stays small.

| Sync; interval of a shard's batches | Failed of 60 in the simulation, before | After |
|---|---|---|
| 700 ms; 700 ms | 14 | 0 |
| 1,000 ms; 700 ms | 27 | 0 |
| 1,400 ms; none | 35 | 0 |
| 1,700 ms; none | 52 | 0 |
| 2,100 ms; none | 59 | 44, since two rounds exceed a retry's timeout |

**Tests.** `transactions_commit_at_shards_whose_rounds_exceed_the_timeout_of_a_probe`, and the scenario `slow-writer` with a mutation.

## Reads beside a slow sequencer

With syncs of over a second at the sequencer, reads of several keys were refused. A snapshot took longer than the 1.5 s of a repeated fetch, and a shard dropped replaced values one `version_retention` after their write,
although no snapshot could include that write yet. A fetch now waits 4 s if the sequencer answers those pings late, and the retention starts when the write has a position.
The test is `reads_of_several_keys_outlast_the_failover_of_a_sequencer_with_slow_syncs`.

**Cost.** One more message each way for an absent member and a probe. During an outage of the sequencer, a shard keeps up to 32 MiB of replaced values.
