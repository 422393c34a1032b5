# The collector reclaimed a live frame after a node was added

**Found by** a model that wrote none of the code, testing the projection.

**Symptom.** A node started with a stale manifest, and reclaimed a durable frame whose address only an added worker held. The
result of the job never took effect.

**Cause.** A sweep listed its hosts once, from the membership that the node had then.

**Fix.** Each report carries the number of nodes that its sender knows. A sweep ends without a result if a reporter, or its own
node, knows more than it asked. Its suspects return after `abandon_timeout`. Cancelling sweeps in `set_membership` alone was
rejected: it relies on the placement arriving before the last report.

**Siblings.** A reference reaches an added node only through a node that knows it. That node either still holds the reference when
it reports, or reports the greater count.

**Tests.** `a_node_that_misses_an_added_one_reclaims_no_frame`.

**Cost.** Eight bytes in each report, in wire version 5.
