# `rollback` installed a build that could not start with the stored parameters

**Found by** a model that wrote none of the code, testing the operator's procedures.

**How it showed.** A build added a parameter, and the topology set it. `rollback` succeeded, and `restart` then stopped a node that refused the unknown parameter at its start.

**Cause.** Only a topology file on the command line was compared with the build. `rollback` has none, and keeps the manifest.

**Fix.** Before a build is installed, its executable checks a topology with the groups and parameters of the manifest. The error names the `init` that removes the parameter. Dropping it
automatically was rejected: the operator's topology would keep it, and a second `rollback` would silently run with the default.

**Siblings.** `init` and `up` with other executables and without `--topology` make the same check. Executables that are copied into `bin/` by hand get none, and `restart` ends at the first node that fails.

**Test.** `build_that_lacks_a_stored_parameter_is_not_installed` in `crates/pavane-cli/tests/commands/running_builds.rs` failed before the fix.

**Cost.** One more run of an executable for each installation.
