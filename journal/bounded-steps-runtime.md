# The loops in a turn of the runtime

A turn of 350 ms causes an election. This lists each loop of `server/` and `network/` whose length a client or a fault controls.

**Found by** a model that read the code for them. Two also showed on processes. When the gateways of 1,000 nodes first connected to 665 storage nodes with TLS,
their turns took up to 575 ms, for over 3 s. And one turn answered 5,000 pipelined status requests, each of which examines every frame.

## Bounded now

The rest of each waits for the next turn, which starts at once.

| Loop | Length before | Bound |
|---|---|---|
| Connection attempts, and their hedges | All peers. A busy node also replaced sockets that had connected unnoticed | 8 and 8. No hedge while a socket's result is unread |
| Typed status requests of one read | About 10,000, times the frames | The 4 ms of a turn's reads |
| Outputs of the node | All that a stall or the end of a term releases | 65,536 for each dispatch |
| Refusals of `interrupt_requests` | `max_pending_requests`, 2 million | 16,384 |
| Packets of a node to itself | All outputs of the last round | 4,096 in each of 16 rounds |
| Writes to peers, and to clients | All connections, times a socket's buffer | 32 MiB each, a write counting as 16 KiB to 4 MiB |
| Expired connections | `max_connections` | 256 |
| Failed peers, each with a scan of the routes | All peers | 256 |
| Results of JSON conversions | For as long as their thread kept up | 4 |
| Threads for host names | One for each peer | 64, and one for each host |

## Bounded before

| Loop | Bound |
|---|---|
| Readable connections; starts and refusals of queued requests | 4 ms, and one more read or 0.5 ms |
| Packets of one read; chunks of an HTTP body | One `recv`, of 256 KiB to 1 MiB, or a socket's buffer after a longer packet. HTTP takes one request |
| Accepted connections; poller events | 64; 1,024 |
| Held messages of a group that gets a leader | 8 MiB |
| Completed writes of the writer thread | 64 batches, 16 MiB |
| Clients that are closed at a limit on memory | Those that hold a sixteenth of the limit, and the excess |
| Link checks; paused tunnels | 64; 1,024 |

## Scans that stay whole

These do no I/O for each element, and a setting or a stated limit bounds their length. Their durations at those limits were not measured.

| Scan | Length | When |
|---|---|---|
| Connections, admission's clients | `max_connections`, 16,384 | Each second, each 50 ms, and at an eviction |
| Routes, schedules, subscribers, pending attempts, the placement | The nodes, at most 16,384 | A turn, or a change of leader or placement |
| Frames | `frame_limit` for each role, 1,048,576 | A status, or a change of another group's leader |
| Tokens of the running requests | `max_pending_requests` | An interruption, and the stop |

One message or response is still copied whole, up to its limit of 256 MiB, and one write continues for as long as its socket accepts bytes.

**Rejected.** Refusing pipelined status requests, since they bypass admission by promise. A limit in time for each loop, which needs a clock read for each element.

**Tests.** `turns.rs` in `crates/pavane-runtime/tests/cluster`, and `one_turn_opens_a_bounded_number_of_sockets`. The other new bounds have no test of their own.

**Cost.** A burst takes more turns.
