# The Rust client competed with its own upload

**Found by** a model that wrote none of the code, testing other fixes.

**How it showed.** On an uplink of 800 kbit/s, 10 of 28 commits of 1.7 MB timed out. Up to three uploads of one call ran at once.

**Cause.** After a stall of 3 s, the hedge replaced the gateway's connection. The call found transfers by their gateway, so it no longer saw the first.

**Fix.** Each attempt keeps its own connection. In both clients, a transfer that has stalled further ahead now stays open, because ending it discarded its progress.

A model that wrote none of it still saw 4 of 24 calls time out: a hedge during TCP's recovery from a loss starved the first connection. A transfer may now stall for
a further half of its duration so far. `a_long_transfer_may_stall_for_longer_than_a_short_one` tests that.

**Tests.** `stalled_upload_that_continues_does_not_compete_with_its_hedge` in `slow_links.rs` sent 6.9 MB for a request of 4 MB before.

**Cost.** A gateway that stops late in a long transfer is left later.
