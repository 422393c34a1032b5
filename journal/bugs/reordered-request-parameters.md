# Reordered parameters exchanged the values of an older client

**Found by** a model that wrote none of the code, testing versions.

**How it showed.** `transfer(payer, payee)` became `transfer(payee, payer)`, both `u64`. The request of a Rust client that was built before moved
the money in the other direction.

**Cause.** A request is encoded by position, and its fingerprint covered only the types.

**Fix.** It covers the names of the parameters, as that of a struct does. Encoding by name was rejected as a change of every request.

**Siblings.** It also covers the protocol's name. Two node kinds may have [requests of one name](request-name-shared-by-two-crates.md), and
a client that reached the wrong kind ran the other one.

**Test.** `the_fingerprint_of_a_request_covers_its_protocol_and_the_order_of_its_parameters` in `crates/pavane/tests/storage/parameters.rs`,
which failed before the fix.

**Cost.** Renaming a parameter or a protocol needs a rebuild of the Rust clients.
