# `--conformance` rejected a correct protocol after a failover

**Found by** a model that wrote none of the code, testing random protocols.

**How it showed.** One durable message incremented a replicated counter, in a scenario with `run_unreplicated`. The search passed, but `--conformance` showed the increment twice and exited with 1.

**Cause.** A deposed leader and its successor can both run a durable step, and such an instance is undecided. `can_repeat` recognized a replicated role by its group, but under `run_unreplicated` its member is a node.

**Fix.** It also accepts a node that has failovers. Dropping the deposed leader's steps was rejected: the mode with a log keeps them, and the volatile frames that run there would no longer be compared.

**Tests.** `a_step_that_a_deposed_leader_repeats_is_no_violation_of_conformance` in `crates/pavane-checker/tests/parity/failover.rs` failed before the fix.

**Cost.** As with a log, a wrong durable instance at such a role is undecided, not a violation. A scenario without restarts of that role decides it.
