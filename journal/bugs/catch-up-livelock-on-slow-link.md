# A follower behind a slow link never caught up

**Found by** a model that wrote none of the code, testing the log.

**How it showed.** At 100 Mbit/s, a machine received 846 MiB and stored no entry.

**Cause.** The chunks of its groups together took longer than `quorum_timeout`. A late reply was discarded, and each retry queued another of the same size.

**Fix.** Each timeout halves the next chunks and doubles their timeout. The longer timeout drains the queue, and admits an entry that cannot be split. A reply
within a quarter of `quorum_timeout` undoes one step, so a lost message does not slow the rest of a catch-up.

**Test.** `follower_catches_up_over_a_link_that_delays_a_chunk_beyond_the_timeout`.

**Cost.** After repeated timeouts, a lost pull is retried after up to 16 times `quorum_timeout`, or at the next term.
