# The catch-up of one follower blocked every leader on disk reads

**Found by** a model that wrote none of the code, testing the log.

**How it showed.** A follower returned after 45,000 small commits. Each pull blocked the leader for 2 to 3 s, so the others elected each other in turn.

**Cause.** A chunk was bounded by its payload, but each small entry takes a block of 4 KiB on disk. The late reply was discarded, and the same pull repeated.

**Fix.** A chunk has 256 entries plus twice those that the leader has appended since the last pull, and at most 1,024. Each timeout halves that. A fixed
1,024 still gave turns of 150 to 300 ms and two elections, on a machine with a load of 120 on 32 cores. Counting 4 KiB for each entry against the paced size would have kept a follower
from gaining on a busy leader. Background reads share one buffer of 512 KiB, for which several followers would compete.

**Siblings.** `apply_entry_bytes` also reads by payload: up to `apply_bytes`, so 16,384 entries. It now stops at 1,024.

**Test.** `chunk_has_a_bounded_number_of_small_entries`.

**Cost.** A paced follower copies at most 20,480 entries a second.
