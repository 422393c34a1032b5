# The global log from disk

## Problem

The log was in every replica's memory: 256 MiB, or 4 s at 200,000 commits a second. Five minutes are 20 GB, times five
replicas. The disk has no bandwidth for a second copy ([shard-cost.md](shard-cost.md)).

## Options

Compared on paper.

| Option | Against |
|---|---|
| Archive files beside the write-ahead log | Doubles the written bytes, and needs its own transfer to an empty replica |
| Only the group's log, without a part in memory | A floor in bytes has no bound on disk: at a low rate each commit has an entry of its own, and conflicts lengthen the log without ever trimming it. The reader that follows the end would decode entries |
| An address for each commit or entry | 60 million addresses, or a table that every pass rewrites |
| **The last 256 MiB in memory as before, and six minutes in the group's log, with a sparse index** | Two paths for a read |

The floor is part of the checkpointed state, so it holds whatever a replica drops. That makes the rest optional, and each
replica can shorten it by itself when its disk fills.

## Design

A leader ends a *span* after 256 KiB or a second. It logs the span's runs (about 4 bytes each) and stores a boundary of 32 bytes:
the position, and the first entry that can hold a later commit. That entry precedes the boundary, because a commit is logged
before it has a position, and a part before its decision. The leader notes what is undecided, and advances the entry once all
of that is decided. A reader decodes from there to the record of the runs.

The role asks its log for entries, the log reads 512 KiB on a thread, and each step decodes about 256 KiB. Shards report where
their log begins, and the sequencer publishes the highest, so `first_position` is exact once the reports have arrived.

Age is counted in seconds with a leader, and stored in the boundaries, so neither an outage nor a failover shortens it.

While entries are retained, a pass frees nothing, so passes are four times as rare. Two limits keep that safe on a small disk.
The interval is at most a sixth of the node's share of the free space. And a growing state gets a pass whenever it has doubled:
with all keys in one phase, nothing could be freed before a whole copy was written. A pass at each third of growth was tried first.
It completed a cycle during the preload, and the next 185,000 commits carried 54 bytes of passes each, against 1.

## Measured

Two shards of five replicas, on a 32-core AMD EPYC virtual machine that was overloaded threefold. The first 300,000 entries had
the same hash before and after each of one shard's five disks was emptied in turn, and after a cold restart. On one shard, reading
375,000 entries, nearly three quarters from disk, cost its leader 1.3 µs of user time and 1.2 µs in the kernel for each.

## Costs

- A fleet replica holds about 400 MB after six minutes at peak, instead of 140 (calculated). An empty replica copies all of it
  before it votes, and a rebuild replays up to nine times the state.
- The checker has no disk, so it never reaches the archive. Simulated and real clusters test it.
