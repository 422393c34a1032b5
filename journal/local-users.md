# Refusing other local users without a credential

**Problem.** A cluster on loopback has no TLS by default, so any user of the machine could read and write it, and act as a peer,
through the port or the abstract Unix socket. The manual's `curl ADDRESS/v1/...` had to keep working for the owner.

| Option | Result |
|---|---|
| TLS by default | Every `curl` needs three more flags, and existing clients break |
| A token in a header or the URL | The same, and `ps` shows it to other users |
| A Unix socket in the data directory | Clients need another address syntax, and a path has at most 107 bytes |
| Ask the kernel for the owner of the other socket | Chosen. No client changes. Linux only |

A Unix socket has `SO_PEERCRED`. For TCP, sock_diag looks one socket up by its addresses, once for each connection. `/proc/net/tcp` scans all
sockets, so it is used only if netlink cannot find the node's own listener at the start. The netlink request is encoded here: it is one fixed
message of 72 bytes, and a library would be compiled into every node. The cost of a lookup was not measured.

**Traps.**

- A closed socket is reported with user 0 and inode 0. Since root is accepted, a client that wrote and closed at once would have passed. A socket
  without an inode is therefore refused, which also drops such a request of the owner.
- A lookup that finds no connection returns a listener on the same port. The ports of the response are compared with the request.
- Peer connections carry messages both ways, so a user who listens on the port of a stopped node would be its peer. Outgoing connections are
  verified too, through the listener while the other side has not accepted.
- A socket belongs to whoever calls `accept`, not to the listener's owner. The first version of the test accepted as root, and was admitted.

`allow_other_users` is off by default. It exists for a pod whose containers run as different users, which worked before.

## Scanning on another thread

We first took the stalled gateways for a kernel without sock_diag, and moved the scan to another thread, with one scan for all waiting connections. The guess was wrong: netlink
worked, and a wrong offset had disabled it. That version also made `incomplete_requests_share_a_bound` time out once, so it was dropped.

Without sock_diag, one scan now serves all connections that the node had accepted before it, on the event loop. A turn takes at most one scan for its accepted connections, where it took one for each,
and the result never describes an earlier socket with the same addresses. The test is `one_scan_serves_the_connections_that_precede_it`; no load was measured on such a kernel.

## Effect on the fleet

`fleet.toml` with the reference workload at 200,000 commits a second for 20 s, on tmpfs, on an idle 32-core AMD EPYC. Runs alternated with 0.5.0, and none had a failed commit or a wrong answer.

| Build | p99, ms | 0.5.0's p99, ms |
|---|---|---|
| 51de36c1, which scans | 344, 255, 393 | 51, 36, 36 |
| f9e32278, which uses netlink | 39, 37, 37 | 59, 38, 37 |
