# One path through the gateway

## Problem

A first attempt travelled in a batch. Every other read or commit ran alone, through other messages: `commit_on_shard`, `read_keys`, and four
procedures at the gateway that started them. A lost batch of 64 requests became 64 message pairs and 128 frames or more, just when a new
leader started. The gateway kept eight backlogs and four counters, each released by hand on every path, and the usual prepare did not appear in
two-phase commit's choreography.

## Where the time goes

`perf` on a loaded 32-core AMD EPYC virtual machine: the reference mix on 600,000 keys, without leases, on tmpfs, with two groups and two gateways. One run each.

| Load | Kernel | Gateways, user space | Shards, user space | For a commit with its three reads |
|---|---|---|---|---|
| 40,000/s, 640 connections, three replicas; before | 63% | 8% | 21% | About 135 µs in all, mostly wakeups |
| 130,000/s, 16 connections, one replica; after | 25% | 31% | 39% | 8.0 µs on a gateway's event loop, 8.9 µs on a leader's |

So a leader's thread ends near 110,000 commits a second before it replicates anything, and eight groups cannot serve a million.
The roofline of a leader is about 1.5 µs (estimated): four lookups, an outcome, and 1.3 KB copied twice. The rest is flat. Copies have 11% of a leader's
samples and the table's cache misses about 15%; no other function has 4%. With many connections the choreographies cannot gain more than a sixth of the total.

## Design

`two_phase_commit::exchange_batch` is the only message pair for reads of a key, commits on one shard and direct prepares. A flag lets a batch wait.

| A request without a result | Continues | Why |
|---|---|---|
| Its reply or cut is lost, or the shard does not serve yet | With the others of its batch | They wait for the same event |
| A read of a key with undecided writers | With those of its batch, once; then alone | A hot key must not cost a message for each read |
| A commit that meets a lock | Alone | 64 waits of up to 800 ms in one batch would exceed the reply's timeout |

**Permits** are in the core, and belong to a frame or a deferred request. A guard with `Drop` was not possible, because the checker
clones and decodes values. The core knows dynamic thresholds; which groups are stalled is a protocol's knowledge, so those rules stay in the store.
A spawned instance starts after its parent has blocked, so a loop cannot see the permits of what it has spawned. `retry_batches` therefore starts
one retry, and spawns itself for the rest.

**`?`** is expanded to a `let`, an `if` and a `refuse` before the checks, so the projection and the reference semantics needed no change. An expansion in the
parser would have given `pavane mutants` statements without source text. The result of a call now moves, which removed a field that carried pages past the encoder.

## Instructions

Millions for `request_cost reference replicated` under Callgrind: 47,280 requests, 12 in a batch.

| Step | Gateway | Shards |
|---|---|---|
| Before | 224 | 573 |
| One path and permits, together with the shard map and its check of growth | 254 | 602 |
| A round without work skips idle bookkeeping and the triggers of requests | 253 | 559 |
| Other work, mainly the pipelined log | 251 | 600 |
| Cached groups, a shortcut in the admission, boxed batches | 243 | 602 |

**The gateway takes 9% more instructions than before**: each batch has a further frame, and a permit's pool is looked up. The gain is in retries:
a lost batch is now repeated in two messages. The larger filter of locks and the preallocated pages of the last step address 2% of a leader's samples each;
this driver does not reach them, and their effect was not timed.

## Not done

- **Later attempts of a transaction still gather their votes**, outside batches. They are 0.05% of the commits ([direct-votes.md](direct-votes.md)), and the
  scenarios with 12 shards finish only because the checker counts that gather.
- **Payloads are still decoded and encoded at the gateway.** Their copies, allocation and release have about 7% of its samples.
  [An earlier attempt](deferred-responses.md#what-failed) to keep them encoded gained nothing.
- A large commit's reservation, and the window of unanswered bytes, are still released by a call.
- `VoteOutcome::LegacyCommit` has left the choreography, but not the votes: outcomes of 0.2.0 have no content hash that a migration could supply.
