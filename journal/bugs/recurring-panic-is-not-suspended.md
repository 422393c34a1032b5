# Three panics of durable instances ended the node after every start

**Found by** a model that wrote none of the code, testing panics.

**How it showed.** A timer spawned an instance that panicked in its second step, or a volatile timer one that panicked in its first. A durable step put a NaN into a `Cell`.

**Cause.** A spawned instance had no tie to its timer, so its suspension matched no successor. A first step counts as one of its spawner, and a volatile one had no suspension. A `Cell` is encoded with the record, after the step.

**Fix.** On a node, a spawned instance has the trigger tag of its spawner, so its successors pause. A panic in its first step suspends the volatile trigger.
After a panic in the encoding of a record, the next process encodes the changes of each durable step within that step.
Doing so always would encode a `Logged` value of up to 1 MiB for each step.

A keyed call from a volatile timer or condition counts like a spawn. A suspended instance of a `durable on start` procedure pauses those of later starts.
A panic in `from_encoded` [suspends its receiver](undecodable-message-is-retransmitted.md).

**Not covered.** No fix was built for these:

| Panic | Why |
|---|---|
| The first step of an `on start` procedure, with the first steps of what it spawns | It precedes every other step of its role. A role that runs without it may answer wrongly |
| Instances that the loop of a durable request spawns | Each has a suspension. Pausing all that one request has spawned would stop a batch of independent jobs for one that panics |
| Instances that an `on start` procedure spawns or calls with a key, and the parts of a `durable on start` procedure at other names | Each start creates another. A tag for them [paused independent jobs](one-panic-pauses-all-jobs-of-start-loop.md), and was removed |
| The metadata of a `SpillSequence` | Its changes need the offset of their record, which no step knows |

**Cost.** A value without an encoding costs two exits for each replica. The paused successors of a spawned instance accumulate until the resolution.

**Test.** `a_timer_does_not_repeat_the_panic_of_an_instance_that_it_spawns`, `a_start_procedure_does_not_repeat_the_panic_of_its_last_instance`, `a_step_whose_change_has_no_encoding_is_suspended_at_its_second_panic`, `panic_in_a_record_makes_only_the_next_process_encode_each_step`.
`a_loop_does_not_repeat_the_panic_of_an_instance_that_it_spawns` and the two tests of the instances that a start procedure spawns are expected to fail.
