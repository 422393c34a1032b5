# Retries of a keyed call leaked memory

**Found by** a model that wrote none of the code, testing users' protocols.

**How it showed.** 2,000 frames retried a keyed call inside a `within`. The node grew by 400 MiB in 20 s, and the search of one such frame never ended.

**Cause.** An interruption cleared the caller's link to the instance, but not the reverse one.

**Fix.** The instance drops its former callers once they are a sixteenth of all. Removing each at once would be quadratic in their number.

**Siblings.** A keyed call inside a cancelled callee is covered. Other children end with the interruption.

**Test.** `crates/pavane/tests/language/keyed_retries.rs`, which failed before the fix.

**Cost.** None.
