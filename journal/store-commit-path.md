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

The first draft had gateway-made attempt ids (member, boot nonce, counter) and an abort floor in cut
numbers. Both were replaced by a **prepare id** from the shard's own version counter:

- It never repeats, so a delayed abort cannot hit a later transaction.
- The abort floor is one prepare id for each shard. Raising it aborts only older prepares, which
  have timed out as well; a floor in cuts would also abort newer ones.
- The highest prepare id of a transaction exceeds every version of its keys, so it serves as the
  version on all shards, as in a Lamport clock. A commit has one version, and the home shard can
  return it to a retry without asking the others.
- The gateway keeps no counter, which would multiply the checker's states.

A gateway asks for a decision at most once for each set of votes. If it gets no verdict it must not
abort. It prepares again; a shard that still holds the earlier attempt requests its abort and waits,
and the home shard then either has the outcome or starts afresh.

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

A single-key read waits for one writer only. A transaction prepared after the read arrived can be
ordered after it.

## Reads at a cut

A read of one key needs no cut, unless the key's newest version has no position yet. Waiting for the
shard's whole log to be covered would make every read wait for the sequencer, so the leader keeps the
versions of its uncovered entries and computes the exact count.

Reads of several keys restore older versions from a volatile undo queue on the leader. Version chains
in the table would cost memory on every replica and for every key; the queue costs one moved pointer
for each write. A new leader cannot serve an older cut, and the gateway then fetches a newer one.
