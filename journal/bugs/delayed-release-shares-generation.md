# A delayed release shared its generation with a later assignment

**Found by** a model that wrote none of the code, testing the clients against a paused gateway.

**How it showed.** A release with a fetched generation timed out in that gateway, and was not repeated. A later assignment was acknowledged. When the gateway resumed, all 30 leases were released.

**Cause.** `get_assignment_generation` returned the last generation plus one, and reserved nothing. Both requests got that number, and of two with one generation the release is the later.

**Fix.** The call stores the number that it returns, and sends it to the storage nodes, in the rounds that it already had. Letting the assignment win a tie was rejected: a delayed
assignment would then undo a later release.

**Sibling.** A delayed assignment replaced the terms of a later one. It has the same fix. Calls that overlap can still get one generation, and either order is valid for them.

**Tests.** `a_delayed_first_attempt_undoes_no_later_assignment` and `a_delayed_first_attempt_replaces_no_later_terms` in the store's simulation failed before the fix.
The scenario `late-first-attempt` catches `generation-not-reserved`.

**Cost.** The write at the sequencer moves from the request to this call.
