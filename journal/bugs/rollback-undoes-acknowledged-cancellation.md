# A group's rollback undid an acknowledged cancellation of a move

**Found by** a model that wrote none of the code, checking recorded histories.

**How it showed.** While the sequencer was down, `move_shard` cancelled a move, and `list_shards` showed the new epoch. The source returned to a snapshot, the store served, and the move completed in that same epoch.

**Cause.** Both requests waited only for the marker of the last change of ownership. The start of a move had no marker of its own either.

**Fix.** A start and a cancellation each append a marker, and both requests wait for its position.

**Tests.** `a_rollback_undoes_no_revealed_cancellation` and `a_rollback_undoes_no_revealed_start_of_a_move` in the simulation's `moves/outages.rs`. The scenario `rollback-after-cancellation` has a mutation.

**Cost.** A move adds one more entry to the global log. Without the sequencer, `move_shard` ends as `unknown`, and `list_shards` is refused after that.
