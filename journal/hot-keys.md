# Hot keys

## Problem

A transaction held an exclusive lock from its prepare until its slice: two rounds. With rounds of 18 ms a key took 27
transactions a second, and a third of the 64-shard transactions of `all-zipf.toml` failed ([contention.md](contention.md)).
Without the lock, the limit is the leader's thread. It used 0.43 cores for 25,000 commits and 25,000 reads a second on one key.

## Versions

Concurrent writers of a key need versions in the order of the log, which only the sequencer knows.

| Option | Against |
|---|---|
| The highest vote, as before | Two concurrent writers get the same version |
| The highest vote, raised above a counter at the sequencer | A new stored field that must cover the old decisions; the votes differ, which multiplies the checker's states |
| **The position plus an offset** | |

A shard still gives its own entries one more than its highest version. By induction no entry's version exceeds its position
plus the offset, so a transaction's is above all earlier ones. The same held in versions 0.1.0 and 0.2.0, so their ledgers and
parts open unchanged. The offset is 0 until a restore raises the version floor.

## Puts among undecided writers

A put cannot take its version from the shard: the sequencer may already have ordered a transaction before it, with a version that
the shard does not know. These were compared on paper.

| Option | Against |
|---|---|
| It waits, and keeps new writers out | Writers and puts take turns of two rounds, and turns on several shards deadlock |
| It is applied with a provisional version | The table, the history, the outcome and the undo queue all need corrections |
| It takes an index now, and is applied at its cut | The shard's history is no longer in the order of its indices |
| **It is prepared as a transaction on one shard** | One more hop through the gateway, but no further round. The store is unchanged |

All such puts of a batch share one call of `decide`. Since each is an undecided writer itself, a key whose puts overlap stays in
this mode until they pause. On the reference workload a transaction meets a given hot key about once in ten minutes, so at first no way back was built.

That estimate was per key, and misleading. Puts overlap on every key with about 400 a second: 27 keys with 22% of the puts at 200,000 commits a second, and 135 keys at
a million. Each stays in the mode until its ranking changes, 15 s on average. That gives about 1% and 7% of all puts, by calculation, which is enough to set the p99.
Their reads take a second round trip as well.

| Way back | Against |
|---|---|
| A put waits whenever all undecided writers are puts | With a transaction every few rounds, most puts would wait |
| It waits after a number of prepared puts, or of cuts | The share of delayed puts then depends on the rate, or on the sequencer's interval |
| **It waits once the key has had no transaction for two periods of a 250 ms timer** | |

A put waits only once, and never for the part of a transaction, whose other shard may have stopped. In the simulation, with a put each millisecond, none is prepared
from one second after the transaction. The effect on a cluster's p99 was not measured.

## Reads

A read must see every write that was acknowledged before it, so it waits for the writers that it finds, but for no later one. A
**mark** separates the two. The wait also ends when any part after the mark commits on that shard, so a lost gateway's part does not
stop reads. The delayed reads of a batch return to the shard together, with their mark, while the decision is under way.

## Conditions

A waiting condition that kept writers out would stop a hot key for two rounds, only to learn of its conflict. It reserves the key
only from its third wait. A waiting write reserves at once, or overlapping fenced writes would starve an expiry.

## Measured

In simulated time, with rounds of 18 ms (`cargo test -p metastore --test simulation hot_keys -- --nocapture`). Nothing was refused.

| Load | Requests a second | p50, p99 in ms |
|---|---|---|
| One key, all at once | 2,000 fenced writes; 2,000 writes on two shards | 29, 35; 29, 36 |
| | 1,000 puts; 3,000 reads | 24, 35; 38, 73 |
| 64 shards, Zipf 1, beside 5,000 conditional commits | 20 transactions on all shards | 77, 353 |
| The same, when each shard makes a transaction one cut older | | 46, 92 |

On real processes (`small.toml`, data in memory, a 32-core AMD EPYC at a load average of 70, one run each), `hot-key.toml` committed 24,547 of
25,000 a second, and the rest were conflicts. On that machine's shared disk, where 3,000 a second already had a p99 of 513 ms, it was overloaded and committed 12,136.
`fenced-zipf.toml` on 200,000 keys, at 8,000 commits and 80,000 reads a second in memory, had no refusal and a commit p99 of 51 ms.

## The collapse after a failover

At first one signal woke every waiting read of a shard, on the guess that few frames wait. After the leaders were killed at 15,000
commits a second, thousands of retries each woke thousands of reads, and nothing committed again. Neither the checker nor a
simulated clock sees CPU time. Each key now has a signal whose level is a mark. With a pause of the sequencer for 2 s and kills of all shard
leaders, the sequencer's leader and a gateway, the failed commits fell from 89,033 to 0; the second run also had faster failovers.

## The cost of a transaction

A gateway sends all proposals of a turn in one message. In `examples/request_cost.rs`, with 20 transactions a turn, receiving and
accepting one costs the sequencer about 3,400 instructions. Boxing the plan and splitting it in one pass, together with the removal of a
wrapper frame, took the gateway from 41,900 to 35,700. Prepares still have a message, a frame and a timer at each shard.

## Checking

Concurrent writers and batched proposals took `contention-12` from 136,727 to 354,585 states, or 277,727 with one condition. Clients with a history cost more. On 12
shards with restarts, two transactions with retries and a read take 72,693 states (`retries-12`); three without retries had not finished at 1.1 million.
