# The retry of an old commit got `unknown` at every attempt

**Found by** a model that wrote none of the code, comparing the store with 0.4.0, which answers `expired`.

**How it showed.** A shard still had an idle client's last outcome, but neither it nor the gateways had its position. Each retry ended as `unknown`, until the client's timeout. Nothing applied twice.

**Cause.** The batch answered with the index of the entry, as it does for a new commit. The gateway's second attempt got `expired`, which it turns into `unknown` if its first may have committed.

**Fix.** A batch answers `expired` itself if the recorded entry had a position that the shard has dropped. That is never wrong: a batch is a gateway's first attempt, and this one has no effect.
A flag in each receipt was rejected: it changes the reply to every commit, and the gateway drops the receipts when its wait for the cut ends.

**Siblings.** Transactions and changes of leases already resolve the position in their first attempt.

**Tests.** `retries::a_retry_whose_position_is_forgotten_is_refused_as_expired` in the store's simulation failed before the fix. The scenario `retry-without-position` catches `forgotten-position-is-unknown`.

**Cost.** Such a retry is also refused at a gateway that still has the cut. Its outcome has then left the queue, so the guarantees allow that.
