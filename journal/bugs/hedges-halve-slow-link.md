# With many gateways, hedges took half of a slow link

**Found by** a model that wrote none of the code, testing other fixes.

**How it showed.** With 24 gateways, a response that needed 19 s of a client's link timed out after 30 s, in both clients.

**Cause.** A slow transfer got one hedge for each other gateway, and each took half of the link for 3 s.

**Fix.** A transfer gets at most three hedges. So that they do not all reach one slow machine, they prefer hosts at which the call has had no transfer.
Longer pauses between hedges were rejected: with random gateways they would leave some calls at a slow machine.

**Tests.** `slow_response_gets_few_hedges_at_many_gateways` in `slow_links.rs` saw 9 transfers before. In `test_gateway_faults.py`, its twin and
`test_slow_response_is_hedged_at_another_host` failed too.

**Cost.** A call whose first four hosts are all slow stays with the fastest of them.
