# Correcting the host of an export made the only copy of the data count as lost

**Found by** a model that wrote none of the code, testing separate machines.

**How it showed.** `export` ran twice in the operator's directory, first with a mistyped host. The old host then refused to export its intact directory, and could no longer start it.

**Cause.** The second export raised `min_data_generation` to the generation of the first, as if a node had run there.

**Fix.** The node raises it, once it has a current directory at the exported address. It stores that in its `placement` record and tells its peers. A merge of placements keeps the highest value, whatever the generations.

Omitting the rise was rejected: a replica that has rejoined without the copy has acknowledged more, and its old directory could be exported as current.

**Tests.** `export_with_a_mistyped_host_can_be_corrected_before_the_old_hosts_export` failed with "are not their current ones". `directory_whose_replica_has_rejoined_without_its_export_is_not_exported` guards the rejected option.

**Cost.** The old host learns of such a rejoin only from a running node, or from a manifest that has. Without either it exports the old directory, which then starts like an old disk without a restart proof.
