# A wait kept the position of an earlier wait or of its scope

**Found by** a model that wrote none of the code, testing the order of waits.

**How it showed.** A `wait` that followed a timed-out one, or was inside a `scope`, continued before an older wait. Version 0.4.0 has the bug too.

**Cause.** `register_condition` keeps the ticket of a polled frame, so that an evaluation does not move it. It also did so after a step of that frame.

**Fix.** A step that blocks at a `wait` returns the frame's ticket first.

**Siblings.** Buffering a message for a waiting frame evaluated its condition at once, before those of older waits. That is now left to the next poll.

**Tests.** `a_wait_after_a_timeout_follows_the_older_waits`, `a_wait_in_an_older_scope_follows_the_older_waits` and `a_wait_with_a_buffered_message_follows_the_older_waits`
in `crates/pavane/tests/language/wait_order.rs` failed before.

**Cost.** One more removal and insertion in a B-tree for such a wait. A loop around a `wait` with a timeout goes last after each timeout.
Tickets are no part of the checker's state.
