# Requests beyond `max_connections` were reset

With a quarter more busy HTTP clients than the limit, 40 to 60% of the requests ended in a reset, and so with an unknown outcome.

**Cause.** Each new connection displaced another, even one with a running request. Its client reconnected, and displaced the next.

**Fix.** Only a client that has been idle for a second is displaced. Otherwise the new connection takes one of 32 reserved descriptors. It may be a peer,
or ask for the status; a request gets a 429, and ends it. Those connections are read first: in the ordinary rotation a gateway with 4,096 busy
connections refused only 250 a second, so that a peer would have waited 4 s in the listener's backlog.

The first fix still reset 37% of the requests on a slower machine. Connections whose first request had yet to be read counted as unused, and a quarter of those are displaced at once.
They are now exempt. No test in the repository makes a node that slow.

**Test.** `connection_beyond_the_limit_is_refused_and_displaces_no_busy_one` in `crates/pavane-runtime/tests/cluster/admission.rs`.
