# A replica's suspension paused a healthy instance when it led again

**Found by** a model that read the code of `resolve`.

**How it showed.** A step panicked on one leader, and succeeded on the next. When the first one led again, it paused the instance and its timer, until an operator ran `retry`.

**Cause.** Each replica stores its own suspensions, and only a resolution ended one.

**Fix.** A suspension has a hash of the committed frame that took the step. A replica that begins to lead ends it if that frame has changed or ended.

That alone allows a loop of exits: another leader may end the instance by a timeout, and panic in the next one. So a replica does it once for each procedure, and its next suspension there needs a resolution.

**Not covered.** A step of a frame that was not committed, such as the first one. No stored state shows whether another leader has run it.

**Cost.** A replicated role hashes each durable frame that it stores. A panic that recurs in new instances can end a replica twice.

**Test.** `suspension_ends_only_if_another_leader_has_run_its_step`, which failed with "after 5 s", and `second_suspension_of_a_procedure_needs_a_resolution`.
