# Reads at a cut put a busy shard into an election loop

**Found by** a model that wrote none of the code, testing the store on 1,000 nodes.

**How it showed.** Without a fault, `directories.toml` at 200,000 offered gave three hot shards 43 elections in 55 s, and one turn of 24 s.

**Cause.** [The earlier fix](snapshot-reads-scan-undo-queue.md) covered only reads with 16,384 writes after their cut. All others decoded those writes, and counted nothing
toward their turn. A longer turn made the next cuts older, and so their reads more expensive.

**Fix.** A read uses indices from 256 writes on. The index of the last block grows with it, so each write is indexed at most once. A read counts the work that it does toward
`step_weight_limit`, instead of a constant. A limit alone would let the waiting reads grow ever more expensive.

**Tests.** `a_turn_takes_few_wide_reads_whose_cuts_precede_some_thousand_writes` in the store's simulation got all 100 answers in one turn before.
`the_index_of_a_growing_block_is_cheap_and_changes_no_result` compares the results. No scenario reaches 256 writes, and the checker has no durations.

**Cost.** A shard with such reads indexes its writes, which takes memory until they expire.
