# A loop behind a keyed call kept no name alive

**Found by** a model that wrote none of the code, testing users' protocols on real processes.

**How it showed.** A volatile request called a procedure with a `key`, and that looped for twice `abandon_timeout`. Without any fault, every request ended as `Unknown`.

**Cause.** A keyed instance is durable, and only volatile frames sent or took [keepalives](loop-does-not-keep-outside-name-alive.md). The list of a loop's callers also ended at a keyed instance.

**Fix.** Durable frames send keepalives and pass them on, and so does each caller that still waits for a keyed instance. They do not postpone the collector. The checker's continuation follows the same path.
Sending them by a deadline from the waiting caller was rejected: an instance that waits for a dead node would then keep the names of all its callers for ever.

**Siblings.** A loop in a call or at another name of the keyed instance, a frame that a restart has restored, and a durable caller without a receive, which no index had.

**Tests.** `a_loop_in_a_keyed_instance_keeps_alive_the_names_of_its_callers` and `a_keyed_instance_keeps_no_name_of_a_former_caller_alive` in `crates/pavane/tests/language/keepalives.rs`, and
`a_request_that_waits_for_an_endless_keyed_loop_is_never_answered` in the checker's `parity/renewed_waits.rs`. All failed before the fix.

**Cost.** A name cannot tell whether its instance is keyed, so every long loop in a called durable procedure sends up to 8 messages to each skipped name per `abandon_timeout`. They are neither logged nor retransmitted.
