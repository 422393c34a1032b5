# `metastore log` failed while the store dropped old entries

**Found by** a model that wrote none of the code, testing the clients.

**How it showed.** Without `--from`, about 1 run in 90 ended with `expired` on a store whose log had reached its retention.

**Cause.** The command asked for the bounds, and then read from a start that had advanced meanwhile.

**Fix.** Until it has its first page, it asks for the bounds again and continues if they have advanced. Later gaps stay errors, since it would otherwise skip entries.

**Tests.** `log_starts_at_the_oldest_entry_while_the_store_drops_entries` in `crates/metastore-cli/tests/cluster/slow_links.rs`.

**Cost.** None.
