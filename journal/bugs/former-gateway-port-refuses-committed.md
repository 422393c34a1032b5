# Clients reported commits as refused after a replica took a gateway's port

**Found by** a model that wrote none of the code, testing the clients.

**How it showed.** After two `move` commands a replica listened at a gateway's former address. Up to 448 of 600 Python commits raised
`RequestRefusedError`, and up to 23 of those took effect. `metastore put` failed in the same way.

**Cause.** The replica refused the unknown procedure as `invalid`. Both clients took that for the result of the call, while a probe or hedge
ran at a real gateway. They also counted it as a fast answer, so the traffic stayed there.

**Fix.** Both treat an unknown procedure as a failure of that address, and report it only once every address has answered so. The load
generator retries it too. Reserving old ports would not help with `--endpoints`. A node cannot answer `unavailable` instead, because
it does not link the procedures of other kinds, and so cannot tell them from a misspelled one.

**Tests.** `node_of_another_kind_at_a_gateways_address_fails_no_request` in metastore-cli, and
`test_node_without_the_procedure_is_left_for_a_gateway` in clients/python.

**Cost.** While a gateway is down, a misspelled procedure ends with a timeout that names the cause, instead of at once.
