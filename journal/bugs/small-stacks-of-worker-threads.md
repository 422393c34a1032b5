# Two engines ran user code on stacks of 2 MiB

**Found by** a model that wrote none of the code, testing the checker.

**How it showed.** A step that needs 5 MiB of stack aborted the process under the decoupled and random engines, without a report for
any scenario.

**Cause.** Their workers had the default stack size.

**Fix.** Every worker has 256 MiB, as those of the stateful engine had. Two siblings ran user code on the
caller's stack: the sample of schedules for the collector, and the conformance check.

**Test.** `every_engine_gives_a_step_a_large_stack` in pavane-checker's tests/parity.

**Cost.** Address space only.
