# `move` abandoned the frames of a durable callee

**Found by** a model that wrote none of the code, testing the language. A node without durable fields held the frame of an acknowledged payout, inside
a plain procedure. `move` accepted it, and the payout never arrived.

**Cause.** `has_durable_state` read only the keyword `durable`.

**Fix.** It counts each procedure that a durable one or a keyed call reaches. [The related entry](deployment-strands-durable-message.md) has the
siblings and the cost.

**Test.** `callee_of_a_durable_procedure_or_of_a_keyed_call_is_durable`.
