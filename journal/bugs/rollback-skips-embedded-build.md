# `rollback` skipped the builds that had served with an embedded node

**Found by** a model that wrote none of the code, testing host applications.

**How it showed.** Releases 1, 2 and 3 served in turn, the last two with a host. `rollback` installed release 1.

**Cause.** An embedded node wrote no service record, since a record names an installed executable, so no build counted as served.

**Fix.** An embedded node records the installed executable of its kind, if that has its build id. A host that plain Cargo has built has no such id, and records the executable with which it is declared compatible.

**Cost.** None.

**Test.** `embedded_node_has_the_installed_id_only_with_all_its_inputs`.
