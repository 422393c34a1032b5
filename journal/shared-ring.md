# Group commit across processes

## Problem

[disk-syncs.md](disk-syncs.md) rejected a shared journal from a prototype on an idle machine. The real 1,000-node fleet
saturates its virtual disk by request count: a sync took 6 ms, shorter rounds only raised that, and bytes were a fifth of
the device's time.

| At 200,000 commits a second | Own syncs, measured | With rings, by design |
|---|---|---|
| Syncs a second | 13,000 | At most 2,500 of five rings, and 650 of segments |
| Requests in a sync | Data, inode, flush: 40,000 a second | For a ring, one sequential write and a flush |
| Bytes | Once | Twice; the second copy overwrites the same 640 MiB |

## Decisions

The design is that of BookKeeper's journal, between processes. The alternatives below were reasoned about, not timed.

| Question | Choice | Rejected |
|---|---|---|
| What a record holds | The batch's sectors. Replay writes them back, so the rule of one torn batch and the segment format stay | Logical records: recovery would have to accept many torn batches, and could no longer recognize corruption |
| Reuse | 32 chunks, each pinned by a bit in its writers' slots. The cursor skips pinned chunks | A head and a tail: a process paused between its reservation and its write would stop the ring, or overwrite live records |
| Who syncs | Any waiter, replaced after 20 ms | A daemon: one more process whose pause stops 64 replicas |
| Detecting a power loss | No process holds the ring's lock. The first to join pins each record that is not known to be synced | A boot id: it misses a copied disk |
| Write errors | A failed sync or a join makes every waiter sync its own segment | Trusting the next sync: Linux reports an error once to each descriptor, and not to later ones |

The first batch of a segment is synced directly. Otherwise a record could start the prepared segment of an old copy, after a gap.
Replay touches only the last segment that has a batch, because a log that resumed in a later segment has abandoned the rest of the earlier one.

## Result

The fleet on one 32-core virtual machine, in runs of 10 s:

| | Own syncs | Rings |
|---|---|---|
| Device requests a second | 39,000 | 8,500 |
| Sync, ms | 5 to 9 | 3 |
| Commit p99, ms | 160 to 403 | 62 to 73 |

Rings added 150 reads and 60 discards a second. A buffered write that follows a direct one has to read their common page, so that
page is now cached after the direct write; the effect is not measured. The discards are unexplained. A guess is that writeback
splits a reserved segment's extents until they need a tree block, which is freed when they merge.

## Failures

A rebuilt state began writing at chunk 0 without checking its pins, which overwrote the records of an owner that was still down.
The test of that case found it. The cursor now counts free pages, so a zeroed one must first choose a chunk.

The fault test first showed no wrong answer without the ring's sync: it rolled back only shards, and the store then refused to serve
them. It now rolls back the sequencer too, and three of six mutated runs lost an acknowledged commit. The other three were still refused.

## Costs

- After a power loss, a node's directory is incomplete until it recovers. Deleting all rings at that moment loses acknowledged data without an error.
- Each start reads the whole ring, up to 128 MiB, mostly from the page cache.
- If an owner's segment sync fails and it dies before it marks its slot, a neighbour's sync can succeed and release the records. That replica then has an older or corrupt log.

## Removed after the runs at full size

The ring is in the history at 0f47247, and is not in the product. With 10 million keys and 60 s at 206,000 offered, and a
ring sync every 1 ms, the runs were in this order:

| Build | Commit p50, p99 | Changes of leader | Cores that the host withheld |
|---|---|---|---|
| Without the ring | 37, 514 ms; 53 to 95 ms in each second after the fourth | 7 | 0.1 |
| Ring | 50, 424 ms | 28 | 2.4 |
| Ring, with 13 ms batches in two thirds of the time and no huge pages in the last 24 s | 106, 6,328 ms | 36 | 2.8 |

The host withheld cores in both runs with the ring. A short run without it between them lost 1.4, so a neighbour may be the
cause, but so may the host's work for 750 MB/s instead of 460. A gain at full size is therefore not shown, and the ring adds
a directory whose deletion after a power loss loses acknowledged commits. It is still the best lead for the p99 on one
machine ([pacing.md](pacing.md)): repeat these runs on a calm host, with a smaller ring.

## Repeated, and rejected again

On calm hosts, with 10 to 17 ms batches, the ring's calm seconds had a p99 of 44 to 54 ms, against 43 to 58 without it on another host. At 10 ms it took four more cores,
and a sync through it took 4.2 to 4.7 ms, against 2.2 to 3.7 for a log's own at 21 ms. Each of its four runs longer than 20 s stalled, as did most without it
([lead-time.md](lead-time.md)).

A review by reading found three faults to fix before any use. A log whose ring is missing after a power loss can count as current. A deleted ring keeps acknowledging
for 500 ms. A neighbour releases the records of a renamed directory without a sync.
