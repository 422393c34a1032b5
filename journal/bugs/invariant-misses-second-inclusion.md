# An invariant misses the second copy of an included role

**Found by** a model that wrote none of the code, testing the checker.

**How it showed.** A node hosted `Seats` and `Rooms`, which both include `Stock`. An invariant on `get_role::<Stock>()` passed, while a real node's stock of rooms became -1.

**Cause.** `NodeView::get_role` returned the first copy. Two hosted roles may include one role if it has no procedures.

**Fix.** The lookup panics if there are several copies, which fails the check and names the remedy. `list_role_copies` visits all of them. Nodes run as before.

**Siblings.** `Node::get_role`, which simulations use, panics too.

**Tests.** `crates/pavane-checker/tests/parity/role_copies.rs`.

**Cost.** A scenario that meant the first copy must reach it through the role that includes it.
