# The store's commit path

## Problem

Every output of a replicated role waits for a majority round that began after its step. With 320
replicas on one disk a round takes about 9 ms, and the target is a p99 of 50 ms. So a commit may take
one shard round and one sequencer round, including transactions, and every question to a replicated
role costs a round of its own. The options below were compared by counting rounds and messages; only
the chosen one was built.

## How a gateway learns a position

| Option | Cost |
|---|---|
| The shard waits for its cut, then answers | A second shard round |
| The gateway long-polls the sequencer | A poll that arrives after the cut needs a second sequencer round |
| **The cut is pushed in the step that stores it** | None, but a cut can be lost |

The first draft let gateways pull missed cuts from the sequencer, which then had to keep every cut
for as long as a retry might need its position: longer than the log itself, which is retained for
about one second at a million commits per second. Instead each shard stores its own runs (index to
position), and a gateway that missed a cut repeats its request; a retry waits at the shard. Gateways
need no gapless state, and the sequencer keeps only the slices that a shard has not acknowledged.

Storing a slice would cost the shard a write after every cut, which in an idle cluster competes with
the client's next commit. Slices therefore wait in a volatile inbox and are stored with the shard's
next own write. Only a slice with a decision, an abort or a trim is applied at once.

## Identifying and aborting transactions

The first version gave each transaction a *prepare id* at each shard, from the shard's version
counter, and kept the abort floor in those ids. That is precise, but every vote then differs, and the
checker could not finish at 12 shards (store-checking.md). Now:

- The gateway gives each attempt one id. It never repeats, so a delayed abort cannot hit a later attempt.
- The abort floor is a cut number for each shard, compared with the newest cut that the gateway knew
  at the attempt. Raising it also aborts the shard's other attempts from that cut or before; they are
  retried. A shard votes "busy" below its floor and returns the floor, so a gateway that has seen no
  recent cut still gets through.
- Each vote proposes a version above all of its shard's. The highest serves on all shards, as in a
  Lamport clock, so a commit has one version and the home shard can return it to a retry alone.

A gateway asks for a decision at most once for each attempt. If it gets no verdict it must not
abort. It prepares again; a shard that still holds the earlier attempt waits for its decision or its expiry,
and the home shard then either has the outcome or starts afresh.

At first that shard requested the abort at once, on the assumption that the earlier coordinator had given up.
A client that times out and retries at another gateway breaks it: with rounds of 150 ms, the two aborted each
other for over 15 s, and each abort floor took other transactions along. The independent check found it. Such
attempts are now ordered by wait-die like any others, and the same retry commits in 0.3 s. Four clients that
contend for 12 keys and retry every 200 ms still took up to 12 s, because each duplicate takes its turn at the
locks. The gateway now joins them ([contention.md](contention.md)).

## Locks

| Option | Why not |
|---|---|
| Refuse every busy lock | Two symmetric transactions can abort each other for ever, and wide ones starve |
| Wait, with a timeout against deadlock | A deadlock holds hot keys for the whole timeout |
| Lock shards in order | One round for each shard |
| **Wait-die**, by the cut at the first attempt | |

Keys that are only conditions take shared locks; otherwise all fenced writes under one lease would
run one at a time. Shared locks could starve an expiry or a put, so a holder counts the single-shard
commits that wait for it, and blocks new prepares until they have run. Waking them first is not
enough: a new prepare can arrive in the same batch of messages as the decision.

A condition that certainly fails is reported before any lock is waited for. A younger transaction
sleeps for up to 3 ms times its number of attempts. Doubling the delay up to 256 ms was tried on
unconditional Zipf 0.99 transactions, and about doubled their p99 in one run: the oldest
transactions, which get the key next, slept longest.

A single-key read waits for one writer only. A transaction prepared after the read arrived can be
ordered after it.

## Retries

The first version waited 1 s for a shard, ten times. After a failover at 200,000 commits per second
on separate machines, the replies of the hottest shard queued for longer than that. Every reply came
too late, every request was sent ten times, and the shard served nothing until the load stopped. A
first attempt now waits 2 s and a retry 4 s, and a silent shard gets four attempts. Longer timeouts
do not slow a failover, since a change of leader ends the wait.

## Batched reads

Three of four requests are single-key reads, and each had its own message pair, child frame and
timeout. A gateway now queues them by shard, and a condition sends all queues once for each batch of
inputs, so an idle gateway adds no delay. A locked key or a lost message falls back to the unbatched
procedure. On the reference workload with 32 shards and two gateways, whose turns took about 10 ms,
the gateways' messages for each commit fell from 3.1 and 4.1 to 1.4 and 1.5, in two alternating runs
each. The machine was too busy to separate the gain in CPU time.

The batch could also have waited for the cut on behalf of all its reads. Under Zipf 0.99 nearly every
batch contains a key that was just written, so every read would have paid a sequencer round.

Commits later joined these batches ([batch-schedule.md](batch-schedule.md)).

## A stopped shard

A request waits up to 14 s for a shard without a majority, so those requests filled `request_limit`, and the gateway
refused all others. A fixed share for each shard would refuse a hot shard that is healthy. A shard now takes requests while it
has fewer than eight times the gateway's free capacity, as in the shared buffers of switches.

## Reads at a cut

A read of one key needs no cut, unless the key's newest version has no position yet. Waiting for the
shard's whole log to be covered would make every read wait for the sequencer, so the leader keeps the
versions of its uncovered entries and computes the exact count.

Reads of several keys restore older versions from a volatile undo queue on the leader. Version chains
in the table would cost memory on every replica and for every key; the queue costs one copy
for each write. A new leader cannot serve an older cut, and the gateway then fetches a newer one.
