# A client that outlived its first tokio runtime hung, and saved no watermark

**Found by** a model that wrote none of the code, testing the Rust clients in host programs.

**How it showed.** After a first call in a temporary runtime, a call of the `Client` never ended, and the watermark file stayed empty.

**Cause.** Tokio drops the tasks of a stopped runtime at their `await`. The driver then never closed its connection, and the scheduled save never cleared its flag.

**Fix.** Both tasks own a guard from their creation, which does that when it is dropped. The second one also saves.

**Not covered.** A `current_thread` runtime saves no watermark while it is idle between two `block_on` calls.

**Cost.** None.

**Test.** `connection_closes_with_the_runtime_of_its_driver`, `runtime_that_stops_completes_the_scheduled_save`.
