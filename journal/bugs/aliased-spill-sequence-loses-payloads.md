# An alias hid a nested `SpillSequence`

**Found by** a model that wrote none of the code, testing the language's storage.

**How it showed.** With `type Volume = SpillSequence<u64>`, a field `Cell<Volume>` compiled. Compaction then deleted its payloads.

**Cause.** The compiler tested the spelling of a type.

**Fix.** A marker makes the type fail the bound `RefUnwindSafe`, which already rejects interior mutability at any depth. Only a durable field
of that very type is exempt. The test of the spelling stays for its clearer message.

A failing encoding was rejected: it would stop a running node, and the sweep for responders encodes durable fields.

**Siblings.** The same bound covers volatile fields, variables and messages. [Timers](durable-timer-expires-at-restart.md) had no test at all.

**Test.** `a_type_whose_encoding_is_incomplete_is_refused_behind_an_alias` in `crates/pavane/tests/language/compile_errors.rs`, which failed before the fix.

**Cost.** A `Durable` type of the user's own that wraps a `SpillSequence` and delegates to it must implement `RefUnwindSafe`.
