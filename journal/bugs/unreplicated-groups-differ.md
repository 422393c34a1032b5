# Under `run_unreplicated`, invariants about the leader or the group passed vacuously

**Found by** a model that wrote none of the code, running each scenario with and without the log.

**How it showed.** Three scenarios that were violations with the log passed without it.

| Scenario | Cause | Fix |
|---|---|---|
| An invariant skips nodes whose `get_leadership()` is `None` | The role runs without a port, so no node had a term | The term is the number of restarts plus one. A deposed leader keeps its own |
| An invariant compares `get_group()` with a member in another role's field | The role's member is then the node, and the method returned the group | It returns the node |
| Two writes race in one group of three replicas | Each replica became a member of its own, so the writes never met | Such a scenario is refused, and the error names both corrections |

Reducing the group to one node silently would have changed the meaning of `add_nodes(kind, 3)` for those who use it to get three members, and the
numbers of `Target::node`. A trace that an earlier version wrote for such a scenario still replays.

`Context::get_term`, which is hidden, stays `None` without the log.

**Tests.** `parity/unreplicated.rs`.

**Cost.** None: no state is added.
