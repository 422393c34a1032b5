# A limit of 0 started a store that refused every put

**Found by** a model that wrote none of the code, testing the reports and messages.

**How it showed.** With `memory_limit_bytes = 0` or `disk_limit_bytes = 0`, `up` succeeded and the first put was refused as `full`. No message named the setting.
A parameter without its unit was refused with the `Debug` text of the parsed value, and without the expected form.

**Cause.** The two limits were not validated, and a parameter's declaration did not describe its type.

**Fix.** A topology is refused, with its line, if it gives a replica less than 16 MiB of memory or 4 MiB of disk. Existing manifests still open. The refusal of a parameter names the values that its type accepts.

**Tests.** `a_limit_under_which_an_empty_replica_is_full_is_refused` in `crates/metastore-cli/tests/cluster/full_groups.rs`, in which `init` succeeded before, and `a_parameter_describes_the_values_of_its_type`.

**Cost.** A topology with a lower limit must drop it.
