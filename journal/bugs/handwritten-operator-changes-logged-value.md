# An `impl Ord` in place of the derive changed a `Logged` value

**Found by** a model that wrote none of the code, testing [the hashes of code that reads stored values](function-outside-block.md).

**How it showed.** After SIGKILL, a build replaced `#[derive(Ord)]` by an `impl Ord` with another order. It started, three acknowledged jobs were lost, and three taken ones were queued again.

**Cause.** `describe_edits` compares only the names that both builds have, and a derived method had no name.

**Fix.** Each reached type has a hash of which derivable methods it defines. [An `impl` from a macro](type-edits-change-stored-frame.md) was still missed.

**Tests.** The second case of `a_cast_field_a_replaced_derive_and_an_inherited_import_are_noticed` in `crates/pavane-compiler/src/crate_index/reach_tests.rs`.
It tests the search, and replays no `Logged` value. It was written with the fix, and not run before it. With the fix reverted later, that edit was not noticed.
