# A rolled-back sequencer gave an acknowledged position to another commit

**Found by** a model that wrote none of the code, testing recoveries.

**How it showed.** A snapshot held an uncommitted cut of the sequencer's leader, and a new leader committed another cut with that number. The sequencer's file systems returned to the snapshot.
The store served, and a client read another commit at its own acknowledged position.

**Cause.** The recovery committed the replaced cut, and `compare_claim` compared only cut numbers.

**Fix.** A claim [carries the term of the sequencer](shard-rollback-with-equal-count.md). If the disks of all machines return, only [a client](watermark-of-replaced-cut.md) detects the rollback.

**Tests.** `sequencer_with_a_replaced_cut_is_refused_until_the_loss_is_accepted` in `protocols/metastore/tests/forked_rollbacks.rs` failed before the fix.
