# HTTP answered `null` for a present value

**Found by** a model that wrote none of the code, testing users' protocols.

**How it showed.** A result of `Some(f64::INFINITY)`, `Some(None)` or `Some(())` had the answer of `None`, and the checker passed.

**Cause.** `serde_json` writes all of them as `null` without an error.

**Fix.** Formatting such a result fails, so the node answers 500 and the checker reports a violation. A field with `skip_serializing_if = "Option::is_none"` is unambiguous, and stays allowed unless its type is generic or derives serde by hand. Another notation was rejected, since existing clients would misread it.

**Tests.** `only_an_absent_value_is_null` in `crates/pavane-core/src/request.rs`.

**Cost.** A further traversal of each HTTP result. A protocol that returns such a value must use an enum or a `bool`.
