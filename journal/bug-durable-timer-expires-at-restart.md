# A stored timer expired at each restart

**Found by** a model that wrote none of the code, testing the language's storage.

**How it showed.** A lease of one hour had its timer in `durable expiry: Cell<Timer>`. After a restart, a second client got it at once.

**Cause.** A timer encodes only whether it is armed, for the checker, and decodes with the deadline 0. Nothing kept it out of durable fields.

**Fix.** A marker makes `Timer` and `Timers` fail the bound `UnwindSafe`, which the compiler requires of durable fields, messages and the variables
of frames. Decoding a timer as disarmed, or as never due, was rejected: the checker would still fire it, and pass a lease that never expires.

**Siblings.** The standard library's `BTreeMap`, `Rc` and `Arc` have another bound. The compiler therefore repeats the test for each argument in
the spelling. A timer inside one of those, which is itself inside an alias or a struct, still passes.

**Test.** `a_type_whose_encoding_is_incomplete_is_refused_behind_an_alias` in `crates/pavane/tests/language/compile_errors.rs`, which failed before the fix.

**Cost.** Such programs no longer compile. Rustc's message is about unwinding, and names the marker `OnlyInVolatileField`.
