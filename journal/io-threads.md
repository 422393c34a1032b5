# Socket I/O and TLS on other threads

## Problem

On separate machines a gateway used 0.8 of its one thread at 15,000 commits a second, and refused requests at 38,000, beside idle cores.
Only its writes to clients had a thread, from a load of 85% ([gateway-turns.md](gateway-turns.md)).

The local figures are from a 32-core AMD EPYC virtual machine with a load average of 17 to 34, with the reference mix and data on tmpfs.
Each is one run, in microseconds of CPU time for a commit with its three reads.

| One gateway, before | User | Kernel | Event loop |
|---|---|---|---|
| One of ten, 20,000 commits/s, without TLS | 10.6 | 12.3 | 22.9 |
| 60,000, with TLS | 9.3 | 12.0 | 14.9 |
| 108,000, with TLS | 7.7 | 4.0 | 8.9 |

So the cost of a commit depends mostly on the size of its batch. In the last row the role's steps took about 3.7 µs, admission and responses 1.5, TLS and
copies 1.6, and the kernel 1.9. The last two can leave the loop, which bounds the gain on loopback at 1.7 times. It is larger where a packet costs more.

## Roofline

A commit with its reads moves about 1.3 KB into a gateway, and as much out. Four copies at 10 GB/s are 0.5 µs, and AES-GCM took 0.6 µs.
With about 3 µs of steps, the floor is about 4 µs without any socket call. The workload's 640 connections add at least 160,000 writes and 115,000 reads a
second at any rate: 5.3 µs for each commit at 200,000 a second over TCP, and 2.3 µs over Unix sockets.

## Options

| Option | Result |
|---|---|
| io_uring, through the crate `io-uring` 0.7 | No gain; see below. It would also need a second path for containers that forbid it |
| Threads that own connections, each with its own poller | Not built. Limits, eviction, admission and pacing read and change connections in the loop, and an idle node would pay two wakeups for each request |
| Several event loops in one process | Not built: that is several gateway processes on a machine, which a topology already allows |
| The loop lends single reads and writes to threads while it is loaded | Chosen. An idle node has no further thread, and its latency is unchanged |

| 64 connections, 1,200 bytes, three alternations; thread CPU time in µs | Send | Receive |
|---|---|---|
| TCP, one system call each | 5.7 to 6.0 | 1.0 to 1.1 |
| TCP, one io_uring submission for all | 5.3 to 6.0 | 1.0 to 1.1 |
| Unix socket, one system call each | 1.4 to 1.9 | 1.4 to 2.0 |
| Unix socket, io_uring | 1.6 to 1.7 | 1.7 |

## Design

- One thread reads and decrypts up to 96 of the connections that wait in the loop's queues. They stay in those queues, so the order, the queue delays and admission
  are as before. An event that arrives after such a read causes another one.
- One thread writes to peers, and two to clients. A read never queues behind a flush, or a replication message behind a page of the log.
- Waking a thread costs about as much as one write, so it takes at least eight reads, four writes or 32 KiB.
- The threads raise the process's CPU time. They therefore start at a load of 85% on a crowded machine, and at 43% on one with two cores for each node.

Decoding stays on the loop: parameters are decoded by the step that the checker runs, and packet headers take 1% of the samples. HTTP stays too.
A put over HTTP took about 15 µs of user time on the loop, in which no function of hyper or serde exceeded 1.3% of the process, beside 18 µs on the threads.

## Results

| One gateway with TLS, 170,000 commits/s offered | Commits/s | Event loop, µs |
|---|---|---|
| No thread | 57,800 | 14.5 |
| The four threads | 98,200 | 8.1 |

An otherwise idle machine of the same type then compared the old writer thread with three changes together: these threads, [Unix sockets for clients](unix-sockets.md#clients), and an immediate
write to a client that awaits no other response. Runs took 5 to 7 s on tmpfs, with at most 1 million keys, and no answer was wrong. Only the third pair had a calm host.

| Three alternating runs, in their order | Before | After |
|---|---|---|
| Seconds that the cores waited for the host | 91, 146, 1 | 293, 85, 1 |
| 8 × 5, 206,000 offered: p99, ms | 445, 126, 20.3 | 62, 22.9, 15.7 |
| Gateways, µs | 41.1, 38.7, 27.8 | 29.0, 25.7, 25.2 |
| Load generator, µs | 19.8, 19.7, 16.6 | 16.6, 15.1, 14.4 |
| 64 × 5, 206,000 offered: p99, ms | 799, 801, 43.2 | 2,351, 68.7, 38.7 |
| Gateways, µs | 34.5, 35.3, 30.3 | 28.1, 30.1, 26.3 |
| 8 × 5, 550,000 offered: thousand commits/s | 264, 287, 466 | 286, 348, 507 |
| Failed commits, thousands | 298, 288, 0 | 279, 100, 0 |
| All servers, µs | 75.9, 68.7, 50.3 | 60.8, 60.5, 46.5 |
| One gateway with TLS over TCP, 180,000 offered: thousand commits/s | 49, 61, 113 | 56, 66, 106 |
| Failed commits, thousands | 299, 237, 0 | 258, 204, 2 |
| HTTP reads on 256 connections without I/O threads, thousands/s | 33.7, 42.8, 43.6 | 35.5, 45.4, 49.9 |
| The same with them | 37.2, 45.5, 43.3 | 43.7, 55.6, 45.5 |
| Commit p50 at 500/s, ms | 2.33, 1.34, 1.34 | 1.58, 1.05, 1.21 |

**On loopback the four threads gain nothing measurable over the one writer thread.** They halve the loop's kernel time, from 1.1 to 0.6 µs, but its user time stays at 7.6 µs. The expected factor of
1.7 was wrong. A guess is that the loop now takes the cache misses on input that another core has decrypted. Their gain on separate machines, for which they are meant, is not measured here.

In the calm pair at 206,000 the threads were nearly idle, so the gain there is from the other two changes. The row of HTTP without threads shows the immediate write alone.
