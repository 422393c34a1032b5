# Two edits of a type change no hash

**Open.**

**Found by** the model that wrote [the hashes of types](bug-type-edits-change-stored-frame.md), from their design.

**How it shows.** These edits change what the code of a stored frame computes, and none of the hashes that a build compares:

- The variants of a type inside a durable field are reordered, and only `sort` or the iteration of an ordered collection reads their order.
- The variants of a type that a macro builds from another syntax are reordered, as in `define_scale!(Severity: Minor < Major)`.

**Cause.** The order of a stored type counts only if an operand of a comparison is known to contain it. The index of a crate does not expand macros.

**No fix was tried.** Counting the order of every reached type would refuse the reorderings that the manual allows. The second edit needs the expansion of macros.
Let the stored instances end before such an edit.

**Tests.** These tests of `crates/pavane-compiler/src/crate_index/type_tests.rs` are expected to fail. They compare the hashes of two sources, and run no node.

- `a_sort_notices_the_reordering_of_a_stored_type`
- `an_iteration_notices_the_reordering_of_a_stored_type`
- `a_comparison_notices_the_reordering_of_a_type_that_a_macro_builds`
