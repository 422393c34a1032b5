# An overload began with a second without results

At three times the capacity, clients with a timeout of 1 s got almost no result until the gateway began to shed.

**Cause.** A queue had to stand for 3 s before it counted as overload. It was served in arrival order meanwhile, so each result was late.

**Fix.** Requests carry their timeouts, and a standing queue serves the newest first ([admission](../admission.md)).

**Test.** `each_second_of_an_overload_keeps_the_goodput_and_its_end_restores_the_latency` in `crates/pavane-runtime/src/admission/tests.rs`.
