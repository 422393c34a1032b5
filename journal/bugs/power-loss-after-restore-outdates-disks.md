# A power loss in the first start after `restore` made the disks count as lost

**Found by** a model that wrote none of the code, testing the operator's tools.

**How it showed.** The power failed a few milliseconds after the replicas had replaced `lineage.json`. A majority then reported lost data until `accept-loss`, although nothing was missing.

**Cause.** The progress record gets the id of the new `lineage.json` only after that file exists. In between, the directory counts as a copy, and a copy is current only if the
recorded offset is exact. After a reboot, that required a graceful stop.

**Fix.** The offset is also exact while the record has two different lineage ids, since the node syncs equal ones before it appends. That covers every start that replaces the lineage.

**Tests.** `directory_is_current_after_a_power_loss_while_its_lineage_is_replaced` in `crates/pavane-runtime/src/config/progress.rs` failed before.

**Cost.** None.
