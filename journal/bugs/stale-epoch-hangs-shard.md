# A leader returned to an earlier epoch, and its shard hung

**Found by** a model that wrote none of the code, testing the log.

**How it showed.** A recovery failed because one replica missed its vote request. The others elected a leader with its epoch. When the one replica later led, it
used the old epoch, whose session the sequencer had ended. Every commit ended as `unknown`, and every node reported that it served.

**Cause.** An epoch spread with votes and admissions, so also from a failed recovery, and not with the log.

**Fix.** It spreads only with appends. A failed recovery then leaves no epoch, and each later leader has an entry of the epoch's leader, so it has seen an
append. Chunks need no epoch, because only an append of the same term starts a catch-up. The epoch in votes and admissions is gone, with its three mutations. A
successor no longer compares epochs, since it may know one whose leader committed nothing.

**Test.** The scenario `election-after-recovery-3`, with the mutation `append-without-the-epoch`.

**Cost.** 57 bytes in each append.
