# Copied links made `backup` and `accept-loss` fail

**Found by** a model that wrote none of the code, testing the operator's tools.

**How it showed.** The documented `rsync -a` gave a new machine the markers of another one, and its links to disks that the new one lacks.

**Cause.** Both commands took those nodes for local ones whose data was missing.

**Fix.** They ignore a link without a target if other machines, and not that of its node, have current directories here.

**Tests.** `copied_links_to_the_disks_of_another_machine_are_ignored` in `crates/metastore-cli/tests/cluster/combined_procedures.rs`.

**Cost.** None.
