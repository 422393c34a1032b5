# Three panics of durable instances ended the node after every start

**Found by** a model that wrote none of the code, testing panics.

**How it showed.** A timer spawned an instance that panicked in its second step, or a volatile timer one that panicked in its first. A durable step put a NaN into a `Cell`.

**Cause.** A spawned instance had no tie to its timer, so its suspension matched no successor. A first step counts as one of its spawner, and a volatile one had no suspension. A `Cell` is encoded with the record, after the step.

**Fix.** On a node, a spawned instance has the trigger tag of its spawner, so its successors pause. A panic in its first step suspends the volatile trigger.
After a panic in the encoding of a record, the next process encodes the changes of each durable step within that step.
Doing so always would encode a `Logged` value of up to 1 MiB for each step.

A keyed call from a volatile timer or condition counts like a spawn. A suspended instance of a `durable on start` procedure pauses those of later starts.
A panic in `from_encoded` [suspends its receiver](undecodable-message-is-retransmitted.md).

The instances that a loop or each start spawns have no such tie, and [a tag paused independent jobs](one-panic-pauses-all-jobs-of-start-loop.md). So the second panic of a procedure stores a hash of the frame and its callers
before the step, and pauses the instances in that state. Doing so at the first panic would pause equal workers whose input was only in a volatile field. A step at a receive is exempt, since its message decides.

**Not covered.**

| Panic | Why |
|---|---|
| The first step of an `on start` procedure, with the first steps of what it spawns | It precedes every other step of its role. A role that runs without it may answer wrongly |
| Such spawned instances, if their variables differ or they panic at a receive, like the parts of a `durable on start` procedure at other names | Nothing tells them from independent jobs. Each has a suspension |
| The metadata of a `SpillSequence` | Its changes need the offset of their record, which no step knows |

**Cost.** A value without an encoding costs two exits for each replica, and so do equal spawned instances. The paused successors of a spawned instance accumulate until the resolution.

**Test.** `a_timer_does_not_repeat_the_panic_of_an_instance_that_it_spawns`, `a_start_procedure_does_not_repeat_the_panic_of_its_last_instance`, `a_step_whose_change_has_no_encoding_is_suspended_at_its_second_panic`, `panic_in_a_record_makes_only_the_next_process_encode_each_step`.
`the_instances_that_a_loop_spawns_end_the_node_only_twice`, `the_instances_that_each_start_spawns_end_the_node_only_twice` and `two_suspended_jobs_pause_no_job_with_other_variables`.
`a_panic_in_the_first_step_of_a_start_procedure_has_a_suspension` is expected to fail.
