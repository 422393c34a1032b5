# `run_unreplicated` omits every other role of the node kind: a false pass

**Open.** Found by a model that wrote none of the code, testing the checker. Its script is in `tests/known-bugs`.

- **Trigger:** `node lock { Leader, Replica, replicated Lock, Janitor }` and `run_unreplicated("lock")`. `Janitor`'s `on start` procedure frees
  the lock, which is the planted bug.
- **Expected:** a violation of linearizability at the default failover, or a refusal of the scenario.
- **Got:** `passed`, exit code 0, with no note or warning. On a cluster, one restart of a follower gives the lock to two clients.
- **Repeated:** 3 of 3 runs. **Control** (`Janitor` on a node kind of its own): a violation.
- **Cause:** `Node::new` in `crates/pavane-core/src/node/mod.rs` sets `local = vec![program]`, which drops all unreplicated roles.
  `Membership` and `Plan` still list them, so `list_members`, `limit_starts` and the report's bounds treat them as present.
- **Proposed fix:** drop only the log's roles, or refuse `run_unreplicated` for a kind with a further role. local-role-on-replica-loses-data needs the same distinction.
