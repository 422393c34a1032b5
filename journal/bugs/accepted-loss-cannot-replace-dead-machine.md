# A dead machine could not be replaced after `accept-loss`

**Found by** a model that wrote none of the code, testing the operator's tools.

**How it showed.** With one dead machine and one lost disk, the group waited for the dead replica, and `replace` refused.

**Cause.** The command counted a replica with an accepted loss as one without current data, although the log accepts it.

**Fix.** Such a replica no longer reports an incomplete log. The log still decides whether the group may recover.

**Tests.** `dead_machine_is_replaced_after_an_accepted_loss` in `crates/metastore-cli/tests/cluster/combined_procedures.rs`.

**Cost.** None.
