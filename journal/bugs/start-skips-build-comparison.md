# `start` ran an old build beside an incompatible one

**Found by** a model that wrote none of the code, testing the operator's procedures.

**How it showed.** A machine had missed an incompatible deployment. `up` refused there, but `start gateway-0` ran the old build. That node acknowledged a durable request whose message was never
delivered, and then refused the new build.

**Cause.** A survey waits 3 s for an unreachable node, so `start` made none if its build had already served in its directory. That says nothing about the other machines.

**Fix.** Such a start compares hashes with the running nodes, until one of each kind has agreed. If one has another build, placement or wire version, it makes the survey, and refuses
incompatible procedures or replicated fields. It does not require that the old build can open the data of the running nodes, since a crashed node must be able to start during a rollout.

**Siblings.** `start` also [repeated a move that a restore had discarded](restore-keeps-discarded-moves.md). It now refuses that while the group serves, as `up` does. A service manager makes neither check.

**Tests.** `start_compares_a_deployed_build_with_the_running_ones` in `crates/pavane-cli/tests/commands/running_builds.rs` failed before the fix.
`moves_that_a_restore_has_discarded_are_not_repeated` in `crates/metastore-cli/tests/cluster/stale_manifests.rs` now includes `start`.

**Cost.** `start` sends status queries first. It waits up to 3 s if a node is silent and no other node of its kind answers, or if it makes the survey.
