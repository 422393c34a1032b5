# Page faults on the event loop

## Problem

Long turns set the p99. A temporary probe logged the thread CPU time and the faults of each turn over 1 ms, and `perf` samples
were matched to those turns. The cluster had 2 shards of 5 replicas, each with a fleet shard's 156,000 keys and 3,200 commits a second,
10 gateways, batches of 8 ms and its data on tmpfs. The machine (32 AMD EPYC cores, virtual) was overloaded 1.5 to 3 times. All are single runs.

In 60 s the leaders had 57 turns over 4 ms and the followers 199. Nearly all of the longest, on gateways too, were one or two
faults of a huge page, at **12 to 15 ms each**. The likely cause is that the host backs the page with 512 small ones. Growing tables, expiry and
checkpoint chunks, which had been the suspects, caused none of them.

Half of the faults were not growth. mimalloc gives each size class from 84 to 512 KiB a region of 4 MiB, so the first buffer of a new size
faulted a huge page, and a backlog brings new sizes. One stall thus caused the next.

## Options

| Option | Longest turns | Follower's memory in overload | Server CPU for a commit |
|---|---|---|---|
| Huge pages from 16 MiB on (before) | 25 and 27 ms in a run without overload | 153 to 169 MiB | 47.7 µs on `put.toml` at 25,000 a second |
| A thread populates the next huge page of the small and medium blocks, and all other faults get small pages (a8c9ff3) | No huge fault on a leader | 106 to 121 MiB | 240 and 252 µs on the cluster above |
| **Small pages only** | 14 ms on a leader and 9 ms on a follower, during an overload | 100 to 107 MiB | 47.9 µs; 226 and 256 µs |

The CPU figures are from pairs of clusters that ran at the same time. On `put.toml`, small pages took a quarter more user time on the shard's
replicas, and as much less kernel time. In the one run of all three side by side, other programs overloaded the machine after 40 s: both clusters with huge pages held
elections and refused 28% of their commits, and the third refused under 1%.

The populating thread gained nothing over small pages, so it was removed. A host that backs its guests with huge pages may
give another result, which was not measured.

In a pair of 60 s without elections, turns over 4 ms fell from 11 to 2 on leaders, from 52 to 1 on followers and from 27 to 3 on gateways, and a
follower's memory from 105 to 97 MiB. The second build also had Unix sockets and `apply_batch`. Turns of 3 to 5 ms remain when mimalloc purges, once a minute.

## An idle node

Of an idle node's resident set, 1.3 to 1.7 MiB is private. The rest is shared code, which the kernel maps 64 KiB at a time. Link-time
optimization saved 0.1 to 0.4 MiB, and folding identical functions 4% of the executable; neither was adopted. A node now unmaps its unmodified
file pages after its start. **That frees no private memory**: the pages stay in the page cache until the kernel needs them.

| Resident MiB, with frame pointers, after status and metrics requests | Storage node | Gateway | Shard follower | Shard leader |
|---|---|---|---|---|
| Before | 8.9 | 9.6 | 10.6 | 10.8 |
| After | 5.2 | 6.1 | 7.9 | 8.7 |
