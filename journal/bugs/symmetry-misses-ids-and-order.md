# Symmetry hides an order of members in an event, and code that reads a node's index

**Found by** a model that wrote none of the code, comparing the reductions with searches without them.

| How it showed | Cause | Fix |
|---|---|---|
| A tie-break by id was `passed, complete` if only an event, a response, a view or a monitor's state showed it | The verifier knew no types for those values. To allow for sets and maps, it sorted the bytes of any value with two members, so `(a, b)` equalled `(b, a)` | It decodes and encodes each renamed value with the codec of its type, and compares exactly. No protocol declares its events, so a checked node registers the type of each that it emits |
| An assertion that failed for the two inner nodes of four, in one call of 4,000, passed | The hidden methods `get_node_index`, `to_bits`, `from_node`, `from_bits` and `iter_by_id` record no exposure, so only a sample of renamings tested the step | `pavane check` looks for them in the MIR of the local crates. If it finds one, every search runs without symmetry, and warns |

Recording an exposure in those methods was rejected: the runtime and the checker call them in every step. So was refusing the crate, since the code may be valid.
A first version also matched the type of the iterator of a scatter, and took the symmetry from every shipped protocol with one.

`two-phase-commit` has one such call, in the driver of its `counted-` scenarios, which asserts that the order does not matter and needs symmetry for 12 shards. A crate can therefore declare
`symmetric-functions`, as it declares `deterministic-crates`. Such a function is only sampled, and so is a call in a library from a registry, for which there is no MIR.

**Tests.** `the_order_of_members_in_an_event_a_view_or_a_monitor_refutes_symmetry` in `crates/pavane-checker/tests/choreographies/symmetry.rs`, and
`a_crate_that_reads_the_index_of_a_node_is_checked_without_symmetry` in `crates/pavane-cli/tests/commands/verdicts.rs`.

**Cost.** One decoding and encoding for each verified event and view. The checker of a crate with such a call is linked twice.
