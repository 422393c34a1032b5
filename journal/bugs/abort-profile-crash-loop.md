# With `panic = "abort"`, a durable step that panicked was never suspended

**Found by** a model that wrote none of the code, testing build profiles.

**How it showed.** The node aborted after every start, and `resolve` had nothing to end.

**Cause.** The suspension is stored while the panic unwinds. Only the build of the checker overrode the profile.

**Fix.** Every build of `pavane` selects unwinding, also that of a host. A node with durable procedures that was compiled to abort anyway, by plain Cargo or through `RUSTFLAGS`, refuses to start.
A panic hook was rejected, because a host can replace it.

**Cost.** A host from `pavane build --host` unwinds in its own threads too.

**Test.** `an_operator_resolves_a_durable_instance_that_panics` now has that profile.
