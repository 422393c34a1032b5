# A replica's suspension paused a healthy instance when it led again

**Found by** a model that read the code of `resolve`.

**How it showed.** A step panicked on one leader, and succeeded on the next. When the first one led again, it paused the instance and its timer, until an operator ran `retry`.

**Cause.** Each replica stores its own suspensions, and only a resolution ended one.

**Fix.** A suspension has a hash of the committed frame that took the step. A replica that begins to lead ends it if that frame has changed or ended.

That alone allows a loop of exits: another leader may end the instance by a timeout, and panic in the next one. So a replica does it once for each procedure, and its next suspension there needs a resolution.

Both rules first left healthy instances paused:

| Case | Evidence now |
|---|---|
| The frame was not committed before the step | It is stored with an encoding that this replica never wrote, and has left its initial state |
| The first step of a timer or condition, or of what it spawns, whose instance no other leader has | The table `Node.frames.terms` has the last term in which such a step ran. A frame would not do, since an instance may end in its first step |
| The second panic of a procedure, however much later | It counts as a first one if the replica had led for an hour. A loop of exits cannot be that slow |

Retrying whenever another replica has led was rejected: a deterministic panic would then end each replica twice. Ending the rule for second panics at the first instance that succeeds was too,
since every other instance may panic. A second panic within the hour needs a resolution, because no stored state tells it from such a loop.

**Cost.** A replicated role hashes each durable frame that it stores, and writes one row in each term for each part that a durable timer or condition starts. A panic that recurs in new instances can end a replica twice, and once more for each hour that it leads.

**Test.** `suspension_ends_only_if_another_leader_has_run_its_step`, which failed with "after 5 s", and `second_suspension_of_a_procedure_needs_a_resolution`. These failed before the three cases:
`suspension_at_a_first_message_ends_only_if_another_leader_has_run_its_step`, `suspension_of_a_timer_ends_only_if_a_later_leader_has_run_its_first_step` and `second_suspension_of_a_procedure_ends_if_the_replica_has_led_for_an_hour`.
