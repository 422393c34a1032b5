# Unix sockets between the nodes of a machine

## Problem

`sendto` and `read` were a fifth of all samples on the cluster of [page-faults.md](page-faults.md). A loopback write runs both halves of
TCP/IP, and half of the reads' time went into sending acknowledgements.

## Options

| Option | Result |
|---|---|
| Unix stream sockets (chosen) | Server CPU for a commit fell from 302 to 283 µs, and a leader's by 8%. One pair of clusters, at the same time on an overloaded machine |
| Rings in shared memory | Not built. They would save the remaining calls of paced connections, but need their own wakeups, detection of a dead peer and TLS |

An abstract address has the scope of a port (the network namespace), needs no cleanup after a crash, and fits any data directory. The handshake and
TLS are the same as on TCP. A failed connect falls back to TCP, so a proxy at a node's address still works.

## Differences from TCP

- An edge-triggered poller reports a Unix socket as writable after each read of the other side. Such a socket is therefore
  registered for writing only while it is full.
- Its send buffer is not tuned by the kernel, and `net.core.wmem_max` limits it.
- It has no write timeout. The connection to a paused peer stays open, and its queue fills up to `max_queue_bytes`.

## Clients

About 85% of a gateway's writes go to clients, and a write takes 5.9 µs over loopback TCP against 1.7 µs over a Unix socket ([io-threads.md](io-threads.md)).
The Rust client therefore tries the node's Unix address first. That helps only a client on its gateway's machine, as in every measurement on one machine.

Any user can take an abstract name, so the client uses it only if its own user or root listens there. rustix cannot represent the credentials of a peer in another PID
namespace, whose process id is 0, so nix reads them.

With the same nodes at 200,000 commits a second, a gateway's kernel time for a commit fell from 12.8 to 8.7 µs, and the load generator's from 6.7 to 5.2. That is one pair of runs on a loaded machine.
