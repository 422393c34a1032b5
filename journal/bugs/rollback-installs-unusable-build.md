# `rollback` installed a build that never ran, or that could not open the data

**Found by** models that wrote none of the code, testing deployments and reading the command.

| Result | Cause | Fix |
|---|---|---|
| Under a service manager, two `init`s deleted the only build that had served | A node counted as hosted only with a pid file, so no build was ever marked as deployed | A service record counts too |
| On a stopped cluster, `rollback` installed a build whose replicas then panicked or exited | It compared the stored types only with running nodes | It also compares them, and the release, with the installed build if a node has served with that |
| After an upgrade, `move` in the operator's directory advised `drop_unknown_fields` | `bin/` there was of the earlier release, and the fields were compared first | The refusal names the release and `init`, and the upgrade steps include that directory |

**Tests.** `rollback_installs_the_build_that_a_service_manager_has_run` and `rollback_of_a_stopped_cluster_keeps_a_build_that_opens_its_data`.

**Cost.** A build that has served with new types, but has written nothing, cannot be rolled back while stopped either. `init --executables` still installs the earlier one.
