# A follower with a slow disk never caught up with a busy leader

**Found by** a model that wrote none of the code, testing recovery.

**How it showed.** A follower whose syncs took 500 ms returned after 30 s, and copied 1,024 entries a second. Its lag grew while the leader appended
about 2,000. Release 0.4.0 caught up in 10 s.

**Cause.** A chunk [has at most 1,024 entries](catch-up-reads-stop-group.md), and the follower pulled one chunk for each of its syncs.

**Fix.** A follower pulls a series of chunks, and stores them in one step. The series has the size that one chunk had without the bound: 256 entries plus twice
those that the leader has appended. Each chunk keeps its bound and its timeout. A new term discards a series, so it ends after about one sync time,
and at a timeout.

| Rejected | Reason |
|---|---|
| Keep the unused credit, and shorten the interval | A pull is an output, so it waits for the sync of the previous chunk whatever the interval |
| Larger chunks for a slow follower | They block the leader again |

**Siblings.** The same limit applied to `chunk_bytes`, and to the 16 entries from a source with a slow disk; a series covers both. The follower's own sync
counted toward the timeout of its pull, and so shrank its chunks. The timeout now includes two syncs.

**Tests.** `follower_with_a_slow_disk_catches_up_with_a_busy_leader`, and the scenario `pull-series-3` with the mutation `one-chunk-for-each-sync`.

**Cost.** A follower holds up to `catch_up_buffer_bytes` more in memory.
