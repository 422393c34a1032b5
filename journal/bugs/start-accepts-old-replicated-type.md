# `start` ran a build that cannot read a replicated field

**Found by** a model that wrote none of the code, testing fixes of the operator's commands.

**How it showed.** A machine missed a deployment, with a full stop, that widened a replicated field. `up` refused there, but `start` ran the old build, which voted and could not serve.

**Cause.** [For a build that had served in its directory](start-skips-build-comparison.md), `start` asked only whether the running nodes read its types.

**Fix.** It also refuses a build that cannot read a replicated field of a running node. Unreplicated fields may still differ, as during a rollout.

**Siblings.** The other commands compare both directions. A cluster that already runs incompatible builds still admits the start.

**Tests.** `start_refuses_a_deployed_build_with_an_older_replicated_type` in `crates/pavane-cli/tests/commands/running_builds.rs` failed before.

**Cost.** One run of the executable for each running build with other stored types.
