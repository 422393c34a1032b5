# If the sequencer stops just after an acquisition, that lease cannot be renewed until it returns

**Open. Found by** a model that wrote none of the code, testing other fixes.

**Cause.** `confirm_leases` waits for the shard to learn a cut that only the gateway has.

**Proposed fix.** Let the gateway pass that cut on.

**Test.** `tests/known-bugs/load/fresh-lease-not-renewed-without-sequencer` is expected to fail.
