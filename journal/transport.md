# The transport: one loop, one port, paced by the rate of socket calls

## Problem

A thousand node processes share one machine. A loopback message costs 10 to 13 µs of kernel time,
and more when it wakes a process, while the work that it carries costs a few microseconds. Two
thirds of the nodes are idle and must stay small. A single client must still get its answer without
any added delay.

## Decisions

**One thread and one port for peers, typed clients and HTTP.** The first byte tells them apart. The
alternative, tokio and axum beside the loop, needs a second port, a second thread and a hand-off per
request; it was not built. HTTP is `httparse` and about 200 lines of framing. An idle node has 4.3 MiB
resident, of which 0.35 MiB is anonymous memory (measured with glibc's allocator; the total is about
the same with mimalloc and without huge pages).

**Pacing is a feedback loop on calls per second.** A fixed interval delays an idle node. A threshold
on messages says nothing about their spread: 60,000 messages per second are cheap on one connection
and expensive on 150. So the interval grows until the node makes `target_socket_call_rate` calls, and
is zero below that rate.

**A paced node does not wait on its paced sockets.** It waits in `ppoll` on its group's connections
and its wakeup pipe only, and then collects everything with `epoll_wait(0)`. Input that would wait
for the next flush anyway then wakes nobody. `ppoll` also gives timeouts below a millisecond, which
`epoll_wait` rounds up.

**A leader with a waiting batch does not wake for requests.** It cannot answer them before that batch.

**A follower syncs on its event loop.** Its acknowledgements wait for the sync anyway. A leader
never does, because its sends must not wait for its own disk.

**A turn reads for at most 4 ms, peers first.** The first version read every ready connection in
each turn. An overloaded gateway then made 3 turns per second, flushing nothing for 300 ms. With the
bound, the backlog moves into socket buffers, where no limit on running requests sees it, so requests
whose connection has waited for `max_queue_delay` are refused.

**Both directions share one connection**, the one that the lower index opened, so that TCP's
acknowledgements travel with data. Not measured by itself.

**Routing asks the replicas.** Followers do not redirect: the runtime would need to know the log's
idea of the leader, and a second-hand hint points at a dead leader exactly when it matters. A probe
of five nodes costs five small packets. A new leader announces itself to its probers, so the probe
interval is not part of the failover time.

**Partitions are injected inside the node.** A proxy would need a manifest per node and a port per
ordered pair, and would add a hop to the load under test. The cost is a switch that must stay off in
production, and that a broken TCP connection is not exercised by it.

## Measurements

The machine (32 vCPUs) carried other work, with a load average of 50 to 100, so only counts are given.
Each cell lists three alternating runs: the reference mix at 5,000 commits/s on 2 shards of 3
replicas and 8 gateways, with `batch_interval = "10ms"`.

| Change, by itself | Count per second and node | Without | With |
|---|---|---|---|
| Leader ignores requests while a batch waits | Turns of a leader | 1,262; 2,510; 2,550 | 534; 517; 529 |
| | Context switches of a leader | 1,601; 2,570; 2,598 | 1,115; 1,061; 1,070 |
| Follower syncs inline | Turns of a follower | 195; 193; 196 | 99; 98; 99 |
| | Context switches of a follower | 684; 670; 669 | 457; 441; 431 |

The first change has a price: the last requests of a batch are processed after its timer instead of
before. In two of the three pairs the commit p50 rose by about 1 ms and the p99 by 3 to 5 ms. A shorter
`max_flush_interval` on the shards reduces both the gain and the price.

A follower still makes 4.4 context switches per round. One is the wakeup for the append; the others
are inside the write and the sync.

With 16 shards, 4 gateways and 30,000 commits/s, a gateway made 34,000 socket calls per second under
a target of 40,000 (so it did not pace) and 21,500 under a target of 20,000; its shard leaders made
1,960 and 1,210 turns. That is one pair of runs. The default target is 20,000.

## A wrong guess

The machine's congestion control is BBR, which paces segments with timers and could delay a log's
batch. `ss` showed pacing rates of 1.2 GB/s and more on every node connection, so the runtime leaves
the algorithm alone. A real network may differ.
