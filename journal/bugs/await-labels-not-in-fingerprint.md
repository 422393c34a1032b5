# Removing an early timeout kept the fingerprint, and a stored frame crashed the node

**Found by** a model that wrote none of the code, testing the language.

**Symptom.** A durable frame waited for a label under an early timeout. A build added `#[await_labels]`. The deployment succeeded,
and the node panicked when the stored timeout expired.

**Cause.** The fingerprint does not say whether a state has an early timeout, and a stored frame holds its armed timeout.

**Fix.** A state that waits for a label or binding without a timeout ignores one, and cancels it when the message arrives. Hashing
the early timeout was rejected: it would refuse the stored frames of correct programs, and block the remedy of
`early-timeout.md`.

**Siblings.** Removing the first timeout of a callee has the same effect on its caller, so every procedure with a call gets those
states too. Removing any other timeout changes the program points. A frame that was stored without a timeout just waits for its
label.

**Tests.** `a_frame_that_was_stored_with_an_early_timeout_resumes_under_await_labels`.

**Cost.** One cancellation for each such label.
