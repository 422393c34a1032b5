# A choice in the setup takes only its first option

**Fixed later**, by [a search from each end of the setup](../explored-verdicts.md#the-setup).

**Found by** a model that wrote none of the code, comparing the checker with clusters.

**How it showed.** An `on start` procedure yielded and then chose a slot. With a setup, the scenario passed without any mention of that choice, and 7 of 12 clusters violated its invariant.

**Cause.** `apply_outcomes` takes the first outcome of each step of the setup.

**Fix.** The report prints the bound `outcomes of a setup step <= 1` if a step without faults has several, also through a random duration. No search changes.

**What remains.** The other options are not explored. That needs a search from each end of the setup, and traces that record its choices, which was not built.
Refusing such a setup was rejected: it would fail scenarios that 0.4.0 passes, including those in which any member may be chosen.

**Tests.** `a_choice_in_the_setup_is_printed_as_a_bound` in `crates/pavane-checker/tests/parity/setup_hints.rs` failed before the fix. `each_option_of_a_choice_in_the_setup_is_explored` is expected to fail.
