# A `replace` that had failed took effect later, and emptied a second replica of each group

**Found by** a model that wrote none of the code, following leads from a review.

**How it showed.** The disk of `a` stalled, and `replace b` failed because a node of `a` did not confirm it. `replace a` then succeeded. When the stall ended, the
replaced node completed the first request and spread it. Each group had two empty replicas, and with witnesses no confirmed key was left.

**Cause.** The first node that stored a placement decided the move. The command released its locks while that request was pending, and no other replica knew of it.

**Fix.** A move is first a proposal, which has no effect (`proofs.rs`, and `maintenance.rs` in the runtime).

1. The [probe](replace-discards-last-intact-copy.md) returns a replica's stored proposals and a token. Only the latest token can store any, so a probe fences all earlier commands.
2. The command stores its proposal on every proven replica of the group, the moved one last. The proposal lists their records. If one fails, the command removes the others.
3. Only then does it publish the placement: to a node that stays, to the other such nodes even after a timeout, and last to the moved ones.

A later command probes a majority, so it sees every proposal that may have been published. If a listed record lacks the proposal, it never was and never will be.
Otherwise the moved replica does not count until all proven replicas have that generation or a later one, which a repetition of the move achieves.

| Rejected | Reason |
|---|---|
| Only the probe of the disks | The stall can begin after it |
| Stored ballots | A random token that each probe and each start voids fences as well, without a further sync |
| Let the next command complete an open proposal | A `restart`, days later, would empty a replica, possibly beside a dead one |
| Fence the publication too, so that a proposal can be cancelled once all replicas answer | Each group would have to publish its own placement, and every node syncs each one |
| Ignore changes that only a replaced process knows | It may have told a gateway before |
| Take any missing proposal as proof | A replica that has lost its disk lacks it too. Hence the id of the record |

The moved node used to be told first if it had the lowest index. It then exited without telling anyone, and its machine refused `move` and `up`.
It also arbitrated the ports of concurrent moves, which now wait for its lock instead.

**Tests.** `move_that_fails_in_a_stall_after_the_probe_never_takes_effect` and `replica_whose_move_may_still_take_effect_does_not_count` in `move_guards.rs`, and the unit tests of both files.
The exchange is code of the command and the runtime, so it is not model-checked.

**Cost.** One more sync on each replica of the affected groups, and the file `maintenance` (version 1). A move also waits for a restart of the first node's group.

**Open.** If a command is killed between steps 2 and 3, and another replica of a group of three then fails for good, no command can tell whether that one has the placement.
The group keeps serving, and the operator has to [delete the proposals](../../docs/operations/without-agents.md#replacing-a-machine).
`lost_replica_is_replaced_after_a_move_that_was_killed_before_its_publication` is expected to fail. The two survivors have the same files whether or not the lost replica has published the move.

| Considered | Reason against it |
|---|---|
| Publish to the moved replica first, with its token | The same kill then leaves it replaced, and the second loss stops a group that now keeps serving |
| Cancel the move with a higher generation at the old address | A merge keeps the highest `min_data_generation`, so the move would still outdate that directory whenever it surfaced. The replica must also restart for a generation, beside a dead one |
| Let `replace` ignore the proposal | The lost machine may return while its successor still copies, which leaves one replica with the data |
