# A keyed call does not join the instance that it started before an upgrade

**Open.** Found by a model that wrote none of the code, testing [the fix of key types](bug-key-types-not-compared.md), which caused it. Its script is in `tests/known-bugs`.

**Trigger.** A procedure is called with `key (0)` in one place and `key (id)`, a `u64`, in another. e480ed5 stores an instance of the first
call. After an upgrade with the same source, that call starts a second instance, without a warning. With `--attribute`, the script
changes `#[key(u32)]` to `#[key(u64)]` between two builds of this checkout instead.

**Cause.** 98a3f9f infers the literal as `u64`, while the stored key is an `i32`. Keys are compared by their encoding, and no fingerprint
covers the key type. By reading, a correct program with `key (1)` and `key (2)` is exposed too: it must now add `#[key(Type)]`, and any
type that is not 4 bytes long has this effect.

**Repeats.** 2 of 2 at dbc35b6. The control spells `0u64`.

**e480ed5.** No: there the call joins its own instance.

**At 4768fdc.** Still open. `key (1)` beside `key (2)` compiles again according to the owner.
