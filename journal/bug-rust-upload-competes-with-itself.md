# After a stall of 3 s on a slow uplink, the Rust client competes with its own upload, and can time out

**Open. Found by** a model that wrote none of the code, testing other fixes.

**Cause.** The hedge replaces the connection, and `limit_attempts` finds transfers by gateway, so it no longer sees the first upload.

**Proposed fix.** Record the connection of each attempt.

**Test.** `tests/known-bugs/load/rust-upload-competes-with-itself` is expected to fail.
