# Builds and certificates that were installed without their checks

**Found by** models that wrote none of the code, testing deployments, permissions and power losses.

| Showed as | Cause | Fix |
|---|---|---|
| `init` installed a build that could not open the stored data | One node of each build was asked to describe it, and a failure left nothing to compare | The others are asked next. If none answers, commands that compare builds fail |
| The same in a cluster with mixed builds | An early return came before the check of the stored fields | It comes after |
| `init` skipped all checks of files without the execute bit, and installed them with it | Every failure to start counted as another platform | Only `ENOEXEC` and a missing loader do |
| A power loss left empty executables | Nothing was synced before the rename | Each file and both directories are |
| `rollback` installed a build that had never served, and the working one was gone | On several machines, `up` marked a build as rolled out once its nodes answered | Each node records the executable with which it first serves. A build is rolled out once all nodes of the directory have |
| `up` without `tls/` created a second authority | It looked only for local processes | It creates one only if all nodes run from this directory. Otherwise that takes `certificates renew --skip-unreachable` |
| `sudo pavane cluster status` made `cluster.json` unreadable for the nodes | The new file belonged to root | Root gives it the owner of the old file, or of its directory |

Letting `status` or `down` mark a serving build was rejected. The last machine of a `down` no longer serves, so the machines would keep different previous builds.

**Tests.** `builds` in `crates/metastore-cli/tests/cluster`, and `command_that_runs_as_root_leaves_the_manifest_to_its_owner`. The test of the sync shows the order of the calls, not a power loss.

**Cost.** An installation syncs its executables. Each start writes `markers/NAME.served` once.
