# Five edits of a type change the meaning of a stored frame

**Open.**

**Found by** a model that wrote none of the code, testing [the hashes of code that reads stored values](bug-function-outside-block.md).

**How it showed.** Five durable frames stored a commit. After a graceful stop and these edits, the build started and each frame aborted:

- `#[default]` moves to another variant.
- `type Slot = u8` becomes `u16`, where the code has `code as Slot`.
- The variants of an enum that derives `PartialOrd`, and is not stored, are reordered.
- The fields of such a struct are reordered.
- An `impl PartialOrd` from a `macro_rules!` replaces the derive.

**Cause.** No hash covers the definition of a reached type or alias, on which derived methods and casts depend. `hash_derivable_methods` has only the names of methods
in plain `impl` blocks, and a macro that only one build reaches is not compared.

**Proposed fix, not tried.** Hash the target of each reached alias, and for each reached type its derives, its default variant and, if it derives an order, the order of its variants or fields.
A hash of the whole definition would refuse an added variant, which must need no attribute. `hash_replay_code` uses the same search.

**Tests.** The five `should_panic` tests of `crates/pavane/tests/language/type_edits.rs` that expect "the stored decision has changed". The control is `unedited_types_keep_the_meaning_of_a_stored_frame`.
