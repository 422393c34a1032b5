# The cast of an integer makes an added variant refuse the start

**Found by** a model that wrote none of the code, testing [the hashes of casts](unhashed-edits-change-stored-frame.md).

**How it showed.** A stored frame ran `volume.size = size as u64`, and `Volume` also had a `Tier` that nothing cast. A build with `{ Hot, Warm, Cold }` for `{ Hot, Cold }` exited,
and asked for `#[compatible_edit("Tier::Cold", ...)]`. No data is lost. 0.4.0 starts.

**Cause.** `collect_items` added the discriminants of every reached enum if any reached code had the token `as`. That came with the fix for the cast of a field.

**Fix.** The compiler infers the type of each operand from the declarations of variables, fields, constants and results. A primitive reaches no discriminant, and an enum only its own.
An operand of unknown type, such as a closure's parameter or a macro's argument, still reaches those of every enum.

| Rejected | Reason |
|---|---|
| Remove the rule | The cast of a field would be missed again |
| Look up a field or variable by its name alone | Another struct, or a pattern that shadows the variable, may give that name to an enum |

**Siblings.** The `as` of `<T as Trait>::method` and of `use a as b` counted as a cast too, and no longer does.

**Tests.** `the_cast_of_an_integer_reaches_no_discriminant` in `crates/pavane-compiler/src/crate_index/reach_tests.rs` failed before the fix.
`type_tests.rs` beside it has further operands of both kinds.

**Cost.** The compiler parses each reached function once more.
