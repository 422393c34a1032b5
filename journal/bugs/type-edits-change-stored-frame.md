# Five edits of a type change the meaning of a stored frame

**Found by** a model that wrote none of the code, testing [the hashes of code that reads stored values](function-outside-block.md).

**How it showed.** Five durable frames stored a commit. After a graceful stop and these edits, the build started and each frame aborted:

- `#[default]` moves to another variant.
- `type Slot = u8` becomes `u16`, where the code has `code as Slot`.
- The variants of an enum that derives `PartialOrd`, and is not stored, are reordered.
- The fields of such a struct are reordered.
- An `impl PartialOrd` from a `macro_rules!` replaces the derive.

A build that added a variant with `#[default]` also replayed the changes of a `Logged` value with the new default.

**Cause.** No hash covered the definition of a reached type or alias, on which derived methods and casts depend. `hash_derivable_methods` had only the names of methods
in plain `impl` blocks, and a macro that only one build reaches is not compared.

**Fix.** Those properties have hashes of their own. Builds are compared by the names that both have, so `#[default]` counts for each variant, and the order for each pair of
variants or fields: an added or renamed one changes no hash. A type inside a durable field may be reordered and widened without an attribute, so its order counts only where code
compares it, and its alias only where a result depends on the range.

| Rejected | Reason |
|---|---|
| A hash of the whole definition, or of each index | It refuses an added variant |
| A hash of the derives | It refuses the `Default` that `#[pavane(added)]` needs |
| A hash of the default variant's name | It refuses a renaming, or the later deletion of `renamed_from` |

**Siblings.** These are fixed too:

- The same edits in a path dependency, and in a type whose members a macro takes as they are written.
- A derived `Hash`, explicit discriminants under a derived order, and the width of a field that is not stored, under methods such as `wrapping_add`.
- The `apply_change` of a type in a path dependency had no hash, and a `Logged` behind an alias reached no type.
- With only a hash for each variant, the attributes for one move of `#[default]` would accept a second move, to a new variant. An edited variant now has a second hash.

**What no check decides.** A macro sees no types and expands no macros, so [some edits change no hash](unhashed-type-orders.md).

**Tests.** The five `keeps_the_meaning` tests of edits in `crates/pavane/tests/language/type_edits.rs` failed before the fix. So did `changes_are_not_replayed_with_another_default_variant`,
which moved to `type_edits/logged_defaults.rs`: its two builds shared a file, in which no hash of sources can tell them apart.
`crates/pavane-compiler/src/crate_index/type_tests.rs` has the siblings, and the edits that must need no attribute.

**Cost.** These edits need an attribute while an instance is stored, also where they are harmless. A reordering needs one for each exchanged pair.
A type of `n` members with a derived order adds `n * (n - 1) / 2` hashes to each procedure that reaches it, up to `n` = 64.
