# The duration of an early timeout took effect twice

**Found by** a model that wrote none of the code, testing users' protocols.

**How it showed.** `timeout (self.advance_backoff())` after another name's branch counted two attempts for one request.

**Cause.** The wait for the label starts the timeout with the statement's own expression, which the statement evaluates again.

**Fix.** The early evaluation runs in a `Fn` closure, so a duration that changes the role, a variable or `context` does not compile there.
Keeping the value in the frame was rejected: the effect would still happen on a path that never reaches the statement, and stored frames would change.

**Siblings.** The duration of a callee or a `par` block, which the caller evaluates early, is treated alike. The counts of a gather are evaluated once on each path.

**Test.** `the_duration_of_an_early_timeout_has_no_effect` in `crates/pavane/tests/language/compile_errors.rs`. Its program compiled before the fix.

**Cost.** Such a program must compute the duration in a statement before the choice, or take `#[await_labels]`.
