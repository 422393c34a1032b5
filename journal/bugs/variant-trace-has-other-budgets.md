# Traces of a variant and of the default sweep did not replay

**Found by** a model that wrote none of the code, testing the checker.

**How it showed.** On unchanged code, `pavane replay` reported `diverged` for the violation of a variant under the decoupled engine,
and for the peak of a search with the default sweep.

**Cause.** Those searches change the scenario, which changes its budgets or its nodes. The trace recorded only the variant's index, and
the sweep was guessed from its steps.

**Fix.** A finding keeps the scenario that was searched, and the trace records both changes.

**Test.** `the_violation_of_a_variant_without_deadlocks_replays` and `the_peak_of_a_search_with_the_default_sweep_replays` in
pavane-checker's tests/parity.

**Cost.** Two fields in traces of version 4.
