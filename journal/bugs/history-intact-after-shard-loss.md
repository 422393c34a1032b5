# `verify_history` answered `intact` for commits that `accept-loss` had discarded

**Found by** a model that wrote none of the code, testing backups.

**How it showed.** A shard lost its directories and the sequencer kept its own. After `accept-loss` a key was absent, and the watermark of its commit was `intact`.

**Cause.** The sequencer recorded the end of the epoch from its own ledger, before it adopted the shard's shorter history.

**Fix.** If it adopts the claim of a shard that is behind, it forgets all earlier epochs, so their watermarks are `discarded`. Keeping the cuts up to the
claim's was rejected, because the claim may belong to another history. An acceptance without a loss still discards nothing.

**Test.** The scenario `accepted-source-loss`, with the mutation `discarded-entry-is-intact`.

**Cost.** A watermark from before the lost commits is `discarded` too. The global log is trimmed to its end in that case.

**A moved shard.** A model that wrote none of the code returned the sequencer and the target of a move to one snapshot. Neither was behind the other, but the source had released and purged the shard, so its keys were absent with `intact` watermarks.
A claim now has the length of the log at its last handover, and the sequencer also forgets the epochs if it lacks that entry. It cannot tell whether the target has kept the data, so that case is `discarded` too.
The test is `an_accepted_loss_that_empties_a_moved_shard_discards_its_watermarks`. No scenario reaches it.
