# `accept-loss` on intact disks changed an acknowledged version

**Found by** a model that wrote none of the code, testing the operator's commands.

**How it showed.** The cluster stopped before any shard had received an acknowledged cut. After `accept-loss`, that transaction had another version, and an earlier intact watermark was `discarded`.

**Cause.** The sequencer gives new versions to the cuts that no shard has seen, and did not know the term of each earlier cut.

**Fix.** An acknowledged cut now has [a witness](sequencer-rollback.md), which proves it, and the sequencer stores [the counts of each term](sequencer-leader-lacks-cuts.md).

**Test.** `surviving_gateway_acknowledges_a_replaced_version_only_with_a_discarded_watermark` in the store's `forked_rollbacks/restores.rs` requires that intact disks replace no version.

**Cost.** That of the witness: [a third round](../cost-of-0.7.0.md) in each commit.

## No fix exists for a gateway that outlives the loss of the sequencer

Such a gateway can have the verdict and its witness when it is paused, and respond after `accept-loss` has replaced that version. Whatever it verifies first, the pause can fall between that verification and the write to the socket,
and the response can as well be delayed on its way. It is then a correct acknowledgement from before the loss, which the operator has discarded with the others. Only its client can tell, and its watermark is `discarded`.
The version cannot be kept either, since the decision was only on the lost disks. `surviving_gateway_acknowledges_no_replaced_version` is expected to fail.

**Review,** by a model that wrote none of this. The first half is a proof: no check at a gateway or client can recall a response that is under way. The second half holds only for the present protocol, whose witness stores a watermark and no decision.
The fix left to try is to acknowledge a commit only once one of its own shards has synced its slice, since `accept-loss` [keeps the version](accept-loss-splits-transaction.md) of what a shard has applied. The late response would then have the right version.
It costs a sync and a confirmation to each gateway at every shard of a cut instead of one, and a commit would wait for its own shard a second time. The watermark would still be `discarded`, and a loss of that shard too would bring the bug back.

**Not built.** That fix cannot end the bug: the response is still one of the discarded history, and its watermark still says so. It would only make its version equal to the kept one, unless that shard is lost too. For that, every commit would wait for one more sync.
