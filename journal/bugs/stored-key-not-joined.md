# A keyed call did not join the instance that it had started before an upgrade

**Found by** a model that wrote none of the code, testing [the fix of key types](key-types-not-compared.md), which caused it.

**How it showed.** A procedure was called with `key (0)` in one place and with `key (id)`, a `u64`, in another. Version 0.4.0 stored an instance of
the first call. After an upgrade with the same source, that call started a second one. So did a change from `#[key(u32)]` to `#[key(u64)]`.

**Cause.** Keys are compared by their encoding, and nothing stored their type. In 0.4.0 the literal was an `i32`.

**Fix.** A role stores a hash of the key type of each procedure. A build with another one refuses a stored instance, and a rolling restart.
A key without a stored type is kept if it decodes as the key type. Otherwise its integer literals, alone or in a tuple, are read as `i32` and
converted. A value that does not fit, or that may be a large `u32`, is no reading; a second model found that the first fix converted those too.
If that gives no key or several, it is refused. Two stored instances can then have one key, and a call joins either.

Only rustc knows the type of `key (id)` after `if let Some(id) = ...`. The method with the steps can therefore be called without running one,
and each keyed call in it constrains the type of a probe.

| Rejected | Reason |
|---|---|
| The key type in the fingerprint | It would refuse every keyed instance of 0.4.0. |
| Require `#[key(Type)]` | It breaks correct programs, and a declaration does not show what the stored keys had. |
| Also look up the old encoding at each call | It evaluates the key twice, and does not notice a later change of the type. |
| Compare `Debug` texts | A renamed type or an added field would still start a second instance. |

**Siblings.** The keys of a `Table` have a schema, and those of `Timers` are volatile.

**Tests.** `crates/pavane/tests/language/stored_keys.rs`, of which four failed before the fix. Its logs were written by version 0.4.0.

**Cost.** One row for each durable procedure. A change to another type of the same size, in the
very build that upgrades from 0.4.0, leaves no evidence.
