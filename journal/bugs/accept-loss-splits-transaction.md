# `accept-loss` aborted one half of a transaction although both shards had their parts

**Found by** a model that wrote none of the code, testing the known issues.

**How it showed.** The slice of an acknowledged transaction reached one of two shards, and the sequencer lost its disks. After `accept-loss`, one key was new and the other old.

**Cause.** The sequencer adopted each shard's claim, and no claim has decisions. The prepared part then expired.

**Fix.** After an accepted loss, a shard with prepared parts asks all shards for their requests before its claim (`resolve_parts`). They search the transactions that they have in memory.
The sequencer repeats each found decision in a slice, with its original position and version, unless a retained slice decides or aborts it.
A second cut covers the shard's entries on the same keys before the trim point. They would otherwise follow it, and the global log would end with an overwritten value.

| Rejected | Reason |
|---|---|
| Each shard stores the ids of its decisions | 40 bytes for each part on the commit path, and the data of earlier releases has none |
| The shard commits its part as a new transaction | It gets another version, and a read at an earlier cut sees one half |
| Cover all entries of that shard | Those after the part may be uncommitted, and must get new versions |

The first version tested only the shard's own last recovery. A model that wrote none of the code started the shards twice before the sequencer, and the transaction was split. A durable flag until the next session did not suffice either:
another such model stopped a shard before its rebuild had stored the flag, and the scenario showed a shard that the command had not reached. The sequencer now asks for the resolution when it asks for the claim,
since only it knows that it will adopt the claims. A shard answers another only once its own session has ended, so that no late slice follows.

That model also found one transaction with two versions. The sequencer had kept its cut, but the only shard that had applied it was ahead, and so proved nothing. A found decision that equals a retained one now proves that cut.
The tests are the last two of `forked_rollbacks/lost_sequencer.rs`, and the scenario `accepted-loss-after-a-decision` has a mutation.

**Limits.** The histories have the ids of requests, not of attempts. A found transaction must therefore follow every position that the shard knows, and exceed the version of each key of the part, which excludes a retry of an applied request.
Only its home also compares the content. A shard that lost its part, or that lagged by more than `min_retained_bytes`, still lacks its half.

**Tests.** `accepted_loss_of_the_sequencer_completes_a_transaction_that_one_shard_has_applied` failed with "the transaction is half applied at tick_count 5". The scenario is `accepted-loss-of-a-decision`.

**Cost.** One round among the shards after `accept-loss`, and a scan of each history in one step. None otherwise.
