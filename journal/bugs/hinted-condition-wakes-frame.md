# A step ran with a hint that disables it

**Found by** a model that wrote none of the code, testing users' protocols.

**How it showed.** A `scope` or `wait` that reads `is_stopping()` gave violations that no node has, such as a `wait` that ends while its condition is false.

**Cause.** The checker lists a step with its flags true, and then ran it with each value. A node evaluates a condition and its step with one value.

**Fix.** After a run with other values, the condition is evaluated on the earlier state with exactly the values that the step has read. The outcome is dropped if it
is false. Evaluating the condition first was rejected: its own reads would multiply the runs, and fix durations that the step reads independently.

**Siblings.** The guards of timer and condition procedures had the same mistake, also with durations.

**Tests.** `crates/pavane-checker/tests/parity/hinted_conditions.rs`.

**Cost.** One further decoding for each distinct effect of such a step.
