# Large assignments that waited for a silent storage node could fill a gateway

Found by the developers, listing [the limits of a gateway](../bounded-steps-store.md).

An `assign_leases` can have 10 MB, and no share counted it, so 27 of them made the node refuse every request. They may now have 64 MiB together, and
the other shares are computed from what they leave. A lower `limit` on their number would also refuse small ones.

`storage_requests::large_assignments_that_wait_for_a_silent_node_leave_most_of_a_gateway_free` in the store's simulation failed before the fix. A seventh concurrent request
of that size is refused as `overloaded`.
