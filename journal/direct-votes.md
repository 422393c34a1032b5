# Direct votes

## Problem

Transactions on several shards are a tenth of the reference workload's commits, and were 38% of its slowest 1% on separate
machines. They took 7 ms longer than puts, of which 4.8 ms was the way of the votes through the gateway. Each part also had its own
pair of messages and its own frames.

## Design

The first attempt of a transaction is *direct*. Its parts join the gateway's batches, each shard adds a vote to its next report, and the
sequencer commits at the last vote. A part that must wait for a lock does so at its shard, and votes afterwards. Retries still use the
earlier path, in which the gateway gathers the votes.

| Question | Choice | Rejected, on paper |
|---|---|---|
| Who aborts | The gateway, but only after a shard or the sequencer has refused. Otherwise an abort floor | A cancellation at the sequencer does not cover votes that a failover has lost |
| Lost votes | Sent once, so a transaction cannot commit twice. The gateway retries, and the retry makes the earlier part expire in 50 ms | Repeated votes need a search of the retained slices, and make a refusal for a missing vote unsafe. An abort floor at once would hit all recent transactions |
| Incomplete votes | Refused at an abort floor, at a new session, after 1,024 cuts, or beyond 65,536 transactions | |
| A failover of the sequencer | `watch_leader` ends the wait for a verdict. To the checker that is an ordinary timeout | A message from the new leader adds states to every scenario with a restart |

## Latency

In simulated time, with the load driver of `tests/simulation/hot_keys.rs` and temporary changes: 64 shards, the reference workload's
50,000 conditional commits a second, gateways that read every 4 ms and a sequencer that does every 3 ms. Cells are p50, p99 in ms, of one run of 5 s.

| Shards' rounds | Votes | One shard | Two | Four |
|---|---|---|---|---|
| 8 ms | Through the gateway | 18, 25 | 23, 30 | 24, 32 |
| | **Direct** | 18, 25 | 20, 26 | 21, 29 |
| 20 ms | Through the gateway | 27, 39 | 34, 45 | 37, 61 |
| | **Direct** | 27, 39 | 31, 40 | 34, 57 |

The remaining difference is the wait for the latest of several shards' batches. In the last run, which stands for a million commits
of the whole mix, these took extra rounds. Together they are 0.11%, too few to set the p99, so none was changed.

| Cause | Count |
|---|---|
| A transaction died at an older one, and started again | 546 |
| A conflict had to be recorded at the home shard | 328 |
| A commit on one shard waited for a lock | 141 |
| A part waited for a lock | 98 |
| A refusal by the sequencer, or a timeout | 0 |

The run had no puts. A put on a key with undecided writers still goes through the gateway ([hot-keys.md](hot-keys.md)).

## Failovers

On real processes (8 shards of three replicas, 10,000 commits a second, data in memory, a loaded 32-core AMD EPYC), the slowest commit took
160 and 126 ms after two kills of the sequencer's leader, and 174 ms in a rolling restart of its group. The earlier version was not run at this size.

## Instructions

For each transaction on two shards: `request_cost reference` minus `request_cost mixed`, under Callgrind.

| | Gateway | Both shards | Sequencer |
|---|---|---|---|
| Before | 33,700 | 71,400 | 6,000 |
| After | 23,800 | 50,700 | 3,500 |

**A part still costs several times what a put does.** At the gateway the rest is two frames and a wait for each transaction, the plan, and
copies of the parts. At a shard, about 6,000 are the insertion of a new key, which these transactions all do.

## The checker

Each step that sends is a global step, and a direct attempt has more of them. The first version did not finish `whole-store` within
394,000 states and 620 processor seconds; it had taken 160,285 and 105. States of that scenario without its election:

| Version | States |
|---|---|
| Votes through the gateway | 9,740 |
| Direct | Unfinished after five times the processor time |
| Every batch sends its report in its own step | 19,421 |
| Also, the batches that a transaction opens are numbered apart | 14,156 |
| **The same, but only an idle shard reports in the batch's step** | 15,721 |

The last keeps one report for each turn of a busy shard. With it `whole-store` has 238,219 states, in 120 processor seconds.
`two-transactions` was stopped at 434,603 states after 1,900 processor seconds, about the time in which it used to finish.

Votes in reports are no gather, so the checker cannot count them. One direct transaction on 12 shards takes 27,493 states, and two on three
shards had not finished at 74,000. [checking-direct-votes.md](checking-direct-votes.md) has the remedies for both problems.

## Wide transactions

With `all-zipf.toml`, transactions on 64 shards had a p99 of 3.1 s on the fleet. The simulation showed that only with slow rounds: 117 ms with
rounds of 21 ms, and 2.6 s with rounds of 40 ms. Such a transaction died at two kinds of older attempts, and its third retry backs off for long.
Narrow transactions that had retried for 62 cuts were older, and so was every waiting commit on one shard. With rounds of 30 ms and 120 wide transactions:

| Change | Their restarts | p99, ms |
|---|---|---|
| Neither | 45 | 647 |
| Each shard makes a transaction eight cuts older, instead of one | 14 | 211 |
| A waiting condition on one shard has the age of a transaction on 16 | 8 | 161 |
| **Both** | 0 | 119 |

The p99 of the narrow transactions did not rise: 191 against 201 ms.
