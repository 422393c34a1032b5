# A `sleep` ended early after a pause of the process

**Found by** a model that wrote none of the code, testing the projection.

**Symptom.** A node was stopped for 320 ms in the middle of a turn. A `sleep` of 300 ms after a message then ended 25 to 47 ms
after that message was sent. Slow local code before a `sleep` had the same effect.

**Cause.** Deadlines counted from the start of the turn. Only keyed timers counted from the time at which the last message was
read.

**Fix.** The runtime gives the node its clock, and every deadline counts from the moment at which it is armed. Timers still expire
only against the start of a turn, so waiting input is read first. Counting from the last input was rejected: it misses slow code,
and a pause between the input and the statement.

**Siblings.** `timeout`, `within`, `Timer`, `Timers`, `every`, `interval` and the timeouts of restored frames share the one
function. `align_interval` reads the same clock, so batches stay aligned. A zero duration is still due in the same turn.

**Tests.** `a_sleep_and_a_timer_count_from_the_clock_and_not_from_the_start_of_the_turn`.

**Cost.** One reading of the clock for each deadline.
