# With many gateways, hedges take half of a client's slow link, so a response that needs over half of the timeout fails

**Open. Found by** a model that wrote none of the code, testing other fixes.

**Cause.** A slow transfer gets one hedge for each other gateway.

**Proposed fix.** Limit their number, or lengthen the pause between them.

**Test.** `tests/known-bugs/load/hedges-halve-slow-link` is expected to fail.
