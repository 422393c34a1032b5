# A replaced node started on its old machine as its own successor

**Found by** a model that wrote none of the code, testing reconfiguration.

**How it showed.** The machines had host names and a service manager. After `replace a --to d`, the operator deleted the old directories,
as the log advised. The nodes started again on a, with the generation of their successors, so each group had four voters. In a later
partition both sides acknowledged a commit at position 2, and one was lost.

**Cause.** A node tested whether its address is local only if its directory recorded another generation. Without the directory it took the
manifest's generation, and a node with a host name listens on all interfaces. Peers could not tell two processes of one generation apart.

**Fix.** Two independent guards.

1. A missing record counts as generation 0, so the first start of every later generation needs a local address. The test now connects
   the socket that it binds, since `ip_nonlocal_bind` lets any address be bound.
2. A replica sends to a moved peer only through a connection that it has opened to the peer's address. A second process can still connect,
   but receives no log, request for a vote or reply, so it never rejoins.

| Option | Result |
|---|---|
| Require a local address at every start | Rejected: a node behind address translation would stop at the upgrade, and none would start while DNS fails |
| Keep evidence of the move in `markers/` | Rejected: a new disk has none, and several loopback machines share one data directory legitimately |
| Peers refuse a second process id of one generation | Rejected: a restart looks the same, and only the address says which process is right. Guard 2 uses the address directly |

**Siblings.** `up`, `accept-loss` and `init` use the same test of locality. Two processes of generation 0 need an operator who starts one
name on two machines; no command leads there.

**Tests.** `moved_node_does_not_start_on_another_machine` in the runtime's `tests/cluster/guards.rs`, and
`moved_replica_gets_packets_only_at_its_address` in `network/peers.rs`.

**Cost.** A moved replica uses two connections to some peers where it used one, so TCP acknowledgements travel separately; this was not
measured. Its peers must be able to connect to it. A moved or added node behind address translation needs its host name to resolve to a
local interface at its first start.
