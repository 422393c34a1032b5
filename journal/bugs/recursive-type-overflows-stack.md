# One request overflowed a node's stack

**Found by** a model that wrote none of the code, testing limits of the platform.

**How it showed.** A Rust client's `Not(Box<Filter>)`, nested 16 million deep, killed the node. So did an HTTP result that was nested 20,000 deep.

**Cause.** Borsh recurses without a limit, and one byte of input takes a stack frame. The thread for large JSON conversions had a stack of 2 MiB.

**Fix.** A request is decoded through a reader that fails beyond 32 MiB of stack, a 32nd of a node's, so the request is refused as `invalid`. The
JSON thread has the stack of the event loop. A counter in `#[pavane::data]` was rejected: it misses other types, and would refuse stored data.

**Siblings.** JSON requests already have serde's limit of 128. Messages and stored values come from the nodes' own code.

**Test.** `a_request_that_is_nested_too_deeply_is_refused` in `crates/pavane/tests/storage/parameters.rs`, which overflowed its stack before the fix.

**Cost.** One comparison for each read of a request's decoding; not measured. The accepted depth depends on the type and the build.
