# Deduplication

## Problem

Tests of version 0.2.0 as a careless client found four faults with one root: an outcome was found by ids alone,
in a structure that assumed well-behaved ids.

| Input | Result |
|---|---|
| Other content under used ids | `committed` without effect; one lease for two holders. A retry with reordered writes had another home shard, and applied twice |
| About 590,000 one-shot clients with nanosecond ids | They raised the one floor of timestamps, and every shipped client was refused |
| One id an hour ahead | Each later lookup of that client followed its whole chain: 760 commits/s instead of 17,900 |
| A retry after 6 s at peak load | `expired`, since the window was a count that topologies had to size |

## Decisions

The alternatives were compared on paper.

| Question | Rejected | Chosen |
|---|---|---|
| Where is the outcome? | On a shard of the ids: it detects all reuse, but makes every put a transaction. On all shards of a transaction: more bytes, and a conflict needs a second round at each | On the shard of the least written key. Reused ids with another home run as another request, so their acknowledgement is true |
| How is it found? | Skip pointers in a client's chain help only increasing ids. An index on the leader alone is rebuilt in a failover. One hash table stalls when it doubles at millions of outcomes | Bucket chains through the queue. During a resize, each append moves 16 outcomes to the new table |
| How long is it kept? | A count that covers 44 s of one shard's peak is 14 million, and 320 replicas on one machine would each fill it | 50 s, between a least and a greatest count. The leader samples the queue's end with a timer, so no time is stored |
| What remains of a client? | Floors for each unit of ids: one clock ahead still refuses others. A filter for all: a client that returns is in it, and is refused by others' higher counters | Its own highest id, for 4 million clients; then the filter, with 8,192 floors for each class of ids |

An outcome names its client by a 64-bit hash, so a one-shot client needs no record while its outcome is in the queue. A
follower still makes two scattered stores for each commit: the bucket, and later the client's floor. The log has 6 bytes of
content hash instead of a client number and a chain.

Bounded memory, never applying twice and never refusing a new client cannot all hold for an unbounded number of clients
(see below). The third gives way, and only after 4.4 million clients on one shard.

Moving the home broke retries across the upgrade: the new home sees the first attempt's writes, and reports a
conflict. Every shard of a transaction therefore looks for an outcome, and a conflict stands only if all have voted and none
holds an undecided attempt with those ids. A transaction with a false condition and a silent shard is now `unknown`.

Two mistakes on the way:

- Evicting from the largest of 64 partitions is nearly random when the limit is 8, and a test of recency failed. Small
  tables are now read whole.
- With one floor for each client, its id that is an hour ahead refuses all of its requests once that outcome leaves the
  queue. The record now also keeps the second highest id.

## Outcomes from before 0.3.0

Two differences remained after large upgrades: three retries became `expired`, and once 41 log entries differed from the old release's own
recovery. To find their causes, 128 clients recorded every request and response while 2 shards × 3 of the old release were killed under
their load, with an `outcome_window` of 512. Copies of the directories were then recovered by the old release and by the new one, and each
log entry and retry was compared with the record.

- No recovery of 7 such runs (35,841 acknowledged requests) changed an acknowledged entry. In 2 of 5 runs, three recoveries by 0.1.0 itself differed
  from each other, in 13 and 9 entries, all above the highest acknowledged position. Those entries were at a shard without a position, and
  the first cut orders the shards by the arrival of their reports.
- Version 0.3.0 answered `expired` for 32 to 51 conflicts in each run that the old release still knew. A shard without the outcome had dropped
  later ids of that client, and its `expired` outranked every conflict. That is needed for a conflict that the new home has just found, which may be
  the effect of a forgotten commit. A conflict that the old release recorded now outranks `expired`.
- In some runs 10 to 27 commits expired too, and 14 in one of five runs after that fix. A retry records an outcome at its new home, which pushes the oldest
  ones out of a full window. With `outcome_window` removed, as the upgrade steps say, none did in 9 runs.

The same outcomes have no content hash, and only the recording shard compared its own part with the log. A superset of an old put, or a
transaction with another value on a second shard, was acknowledged without effect; so was a handoff to another holder, once the entry was trimmed.
Such a commit now takes one more round, in which every shard compares its part, with the keys' current entries if the log is trimmed. Answering `expired`
whenever the entry is trimmed would close the remaining gap, but would lose true retries at every upgrade.

With hashes, other content at another home gets no wrong answer: it is applied whole and recorded there, and a shard other than the home ignores a
hash that differs. A lease has one key, so all of its changes have one home.

## Measured

One leader's and one follower's store in one thread, taking batches of 50 puts of 256 bytes on 100,000 keys. The new
store kept 800,000 outcomes, as one of 64 shards does at a million commits a second; the old one kept 262,144. The figures are
nanoseconds of CPU time for each commit on both, in three alternating runs on a heavily loaded 32-core AMD EPYC machine.

| Request ids | Version 0.2.0 | Now |
|---|---|---|
| 4 million increasing ones, from 1,024 clients | 1,059; 914; 640 | 1,142; 1,130; 1,886 |
| 40,000 from one client, after one that is an hour ahead | 100,106; 93,196; 84,379 | 1,896; 2,494; 2,548 |
| 4 million one-shot clients, 99% with nanoseconds | 3,086; 2,153; 2,043 | 4,569; 4,898; 3,580 |

In the last row the old store refused 34,101 of the 40,000 clients with microseconds, and the new one none.

The first index never rehashed: a larger table took only the new outcomes. For 50 s after each rise of the load, a lookup then
read up to nine tables. On a cluster at 100,000 puts a second, the leader's user time for 15 s rose from 4.0–5.3 s to 5.5–8.3 s.

## The design of version 0.2.0

### Problem

A shard kept about 100 bytes for every client id that it had seen, because without that record a
delayed duplicate would apply again. Every `metastore put` is a new client, so memory grew for ever.

With free client ids and request ids from 1, no exact solution exists. The retry of a forgotten
client's first request and a new client's first request differ only in the id, and telling them apart
for n ids takes at least n bits.

### Options

Compared on paper.

| Option | Against |
|---|---|
| Forget after a time, as Kafka's producer ids do | A late retry applies twice |
| Register a client first, as in RIFL | A commit before each client's first one, and no client without it |
| A creation time in the client id | A long-lived client that is idle on one shard needs a new identity |
| One floor for all request ids | The first eviction refuses every new client that counts from 1 |
| Floors by hash of the client id | Each eviction refuses the new counters of one bucket; 8 bytes a bucket |
| Timestamps as request ids with a floor, and a filter for counters (chosen) | Two classes |

A forgotten client raises the floor of its class to its highest request id, and a request that is not
recorded is refused at or below that floor. A new timestamp lies above it. Clocks only decide whether a new
request is refused, never whether an old one applies.

Clients that count from 1 are in existing programs, and are the natural use of the HTTP API. For them a
Bloom filter of forgotten ids narrows the refusal. It has no false negatives, so it is safe, and it is
allocated only when the first of them is forgotten. Its 32 MiB give a computed false-positive rate
of 0.007% after 10 million ids on one shard. Such a refusal names the remedy.

### Details

- The first design evicted the least recently used client. One client with a clock a year ahead, or
  with the id `u64::MAX`, would then raise the floor above everyone's timestamps. Evicting the lowest
  request ids needs no clock on the shard, and takes `idle_client_limit` such clients to do harm.
- A client that returns gets a new record, which knows nothing of its old requests. So the floors apply
  to clients with a record too.
- A client that has used one counter id belongs to the counters, whatever it sends later. Records of
  version 0.1.0 do not say, and count as counters.
- Selection reads all records, so it runs once in 32,768 new clients.

### Measured

`bench/peers --systems pavane --identity timestamp` (or `counter`) gives each put a new client id. One run
of each on one shard, on an 8-core AMD EPYC virtual machine. With eight clients the largest process has about 480 MiB,
most of it the retained log.

| Request ids | Largest process after 2 million ids | At the end | Refused new clients | Puts/s |
|---|---|---|---|---|
| Timestamps | 549 MiB | 563 MiB, after 10.3 million | 0 | 244,000 to 270,000 |
| Counters | 575 MiB | 588 MiB, after 9 million | 35 | 217,000 to 235,000 |
