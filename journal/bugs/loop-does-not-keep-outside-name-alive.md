# A running loop did not keep alive a name that acts only after it

**Found by** a model that wrote none of the code, testing the projection.

**How it showed.** A gateway waited for the result of a worker's loop, and refused its request after `abandon_timeout`, without any fault.

**Cause.** The compiler added keepalives only for the names that act in some iterations.

**Fix.** The node sends them. A frame that blocks in a loop, and its callers, list the names that they still address, except those that act in each
iteration. A keepalive also covers the receiver's calls, and the receiver passes it on, for up to 16 hops. Adding those names to the loop was rejected: it
changes fingerprints, and misses a loop in a callee.

**Siblings.** A loop in a call, a receive in a call, and a chain of waiting names are covered. A long `sleep` or `wait` is no loop, and keeps nothing alive.

**Tests.** `crates/pavane/tests/language/keepalives.rs`, of which two failed before the fix.

**Cost.** Each entry has 16 more bytes, and a caller with several names is indexed while it waits. A name whose message is lost may be abandoned only after the loop has ended.
