# Without the sequencer, about 50,000 waiting acquisitions make a gateway refuse renewals, and leases expire

**Open. Found by** a model that wrote none of the code, testing other fixes.

**Cause.** Renewals share `lease_backlog`, a new bound, with the transfers that wait for the sequencer.

**Proposed fix.** Count renewals and `get_lease` apart from transfers.

**Test.** `tests/known-bugs/load/waiting-acquisitions-block-renewals` is expected to fail.
