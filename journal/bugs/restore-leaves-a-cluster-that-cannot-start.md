# `restore` exited with 0, and left a cluster that could not start

**Found by** models that wrote none of the code, testing restores, power losses, the operator's tools and a newcomer's first steps.

| Trigger | Cause | Fix |
|---|---|---|
| `bin/` had an earlier release | Nothing told a build's release | Its description has the wire version. `restore` passes over such a `bin/`, and refuses such a build |
| A second directory, without `--topology` | It kept the loopback ports of the running original | Nodes without a machine get free ports |
| `tls/` was a link, or an interrupted restore had left a subdirectory in it | Only a missing `tls/` got new certificates | `restore` generates them inside the directory |
| The same subdirectory in `permits/` | It was opened as a permit | It is skipped |
| A new directory with the operator's own `tls/` | That was set aside like a previous cluster's | It is kept |
| A backup of 0.5.0 with a moved replica | The manifest's generations were reset, and those in the copied logs were not, so that replica counted as replaced | Such a restore keeps the saved generations |

**Not covered.** A cluster that 0.6.0 has already restored from such a backup keeps its reset generations.

**Tests.** `restore_without_a_topology_takes_free_ports_and_skips_an_earlier_release` and `restore_keeps_supplied_certificates_and_fills_a_directory_that_it_cannot_remove`.
No stored backup of 0.5.0 has a moved replica, so the last row has no test in the repository.

**Cost.** A backup of 0.6.0 needs `--executables` or `--package`, unless the data directory has a current build.
