# A catch-up from a slow disk deposed one leader after another

**Found by** a model that wrote none of the code, testing overload on real processes.

**How it showed.** A follower returned after 200 MB of commits, while each read of the other disks took 10 ms. The term rose every 0.7 s, and almost no put succeeded.

**Cause.** The leader's replica read a chunk of 8 MiB in one step, which outlasted `election_timeout`. With its restart proof, the follower voted at once, and elected the other replica.
The new term discarded the pull, so no timeout ever halved the chunk, and the next pull blocked the winner.

**Fix.** A step stops reading after 25 ms. The replies to repairs, adoptions and backups have the same limit.

**Rejected.** A limit on the whole turn, as for applying entries: a busy leader would send the least chunk each time, and its follower would never catch up.

**Tests.** `slow_reads_shorten_the_chunks_of_a_catch_up` in the log's simulation. The checker has no clock that advances within a step, so no scenario reaches the limit.

**Cost.** More and smaller chunks from a slow disk. One entry is still read in one step, whatever its size.
