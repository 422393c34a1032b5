# Decoupled search passes a nondeterministic step beyond 200,000 node states

**Found by** a model that wrote none of the code, comparing the checker's sources with its manual, and then shown with a raw `getrandom` in one of 250,000 branches.

**How it showed.** The result was a pass, although the manual says that steps run twice. The same step early in the search was a violation.

**Cause.** Beyond 200,000 node states, `create_node_moves` repeated the steps of only one state in 16, to save time.

**Fix.** It repeats every step, as the other engines do.

**Test.** `decoupled_search_repeats_the_steps_of_over_200_000_node_states` in `crates/pavane-checker/tests/choreographies/local_code.rs`.

**Cost.** Beyond that size, each step of user code runs 2 times instead of 1.06. A search that spends all its time in such steps takes up to 1.9 times as long; that was not measured.
