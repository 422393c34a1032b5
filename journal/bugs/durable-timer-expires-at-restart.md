# A stored timer expired at each restart

**Found by** a model that wrote none of the code, testing the language's storage.

**How it showed.** A lease of one hour had its timer in `durable expiry: Cell<Timer>`. After a restart, a second client got it at once.

**Cause.** A timer encodes only whether it is armed, for the checker, and decodes with the deadline 0. Nothing kept it out of durable fields.

**Fix.** A marker makes `Timer` and `Timers` fail the bound `UnwindSafe`, which the compiler requires of durable fields, messages and the variables
of frames. Decoding a timer as disarmed, or as never due, was rejected: the checker would still fire it, and pass a lease that never expires.

**Siblings.** The standard library's `BTreeMap`, `Rc` and `Arc` have another bound. The compiler therefore repeats the test for each argument in
the spelling. That misses a timer inside one of those which is itself inside an alias or a struct. No other auto trait would do: a volatile
field must stay `RefUnwindSafe`, and an `Rc` is never `Send` or `Sync`. But such a type has no schema, so a node decodes samples of it. A node
refuses to start if one of them has decoded a timer. The old type of a migration is exempt, so that a stored timer can be removed.

**Test.** `a_type_whose_encoding_is_incomplete_is_refused_behind_an_alias` in `crates/pavane/tests/language/compile_errors.rs`, and
`crates/pavane/tests/storage/hidden_timers.rs`. Both failed before their fix.

**Cost.** Such programs no longer compile. Rustc's message is about unwinding, and names the marker `OnlyInVolatileField`.
