# A panic in a volatile caller suspended a keyed instance

**Found by** a model that wrote none of the code, testing the language.

**Symptom.** A request panicked directly after its keyed call returned. After the restart the instance was suspended, and every
later call with its key hung.

**Cause.** The host blamed the durable frame that began a step for all frames that continued in it.

**Fix.** Returns to volatile frames that are older than the step run last, and blame no frame, since a restart forgets them.
Blaming each frame for itself was rejected: a durable caller, or a frame that the step has just spawned, would panic again after
each restart unless the instance is suspended.

**Siblings.** A volatile frame that a durable step spawns still suspends that step, which would repeat it.

**Tests.** `only_a_panic_that_would_repeat_suspends_a_keyed_instance`.

**Cost.** The durable callers of a keyed instance continued before its volatile ones, until [a later fix](volatile-keyed-caller-continues-last.md) restored the order.
