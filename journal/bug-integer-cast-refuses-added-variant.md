# The cast of an integer makes an added variant refuse the start

**Open.**

**Found by** a model that wrote none of the code, testing [the hashes of casts](bug-unhashed-edits-change-stored-frame.md).

**How it showed.** A stored frame ran `volume.size = size as u64`, and `Volume` also had a `Tier` that nothing cast. A build with `{ Hot, Warm, Cold }` for `{ Hot, Cold }` exited,
and asked for `#[compatible_edit("Tier::Cold", ...)]`. No data is lost. 0.4.0 starts.

**Cause.** `collect_items` adds the discriminants of every reached enum if any reached code has the token `as`. That came with the fix for the cast of a field.

**Proposed fix, not tried.** Follow only the names in the operand of each cast, and skip an operand whose declared type is an integer. Removing the rule would miss the cast of a field again.

**Tests.** `the_cast_of_an_integer_reaches_no_discriminant` in `crates/pavane-compiler/src/crate_index/reach_tests.rs` is expected to fail.
The control is `only_a_cast_reaches_the_discriminants_inside_a_field`. Both test the search: two builds inside one test crate did not show the refusal.
