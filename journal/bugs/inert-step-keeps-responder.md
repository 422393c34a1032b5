# Decoupled search passed a protocol whose bug follows a dropped responder

**Found by** a model that wrote none of the code, listing the actions that a node has only without some frame.

**How it showed.** A request with `limit (1)` was deferred, and a spawned procedure took its responder and timed out. A second request then broke an invariant.
The stateful engine found that, and so did `--disable inert-steps`. Decoupled search passed.

**Cause.** The timeout only ended a frame, so it counted as inert. But a deferred request expires, and frees its slot and its permits, only once no frame holds its responder.

**Fix.** The end of a frame is not inert while its node has a deferred request.

**Test.** `dropped_responder` in `parity/reduction_conditions.rs`.
