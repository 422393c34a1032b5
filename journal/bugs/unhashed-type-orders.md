# Edits of a type change no hash

**Outdated status:** no test on this page is still expected to fail. [Known issues](../../KNOWN_ISSUES.md) lists the open bugs.

**Partly fixed.**

**Found by** the model that wrote [the hashes of types](type-edits-change-stored-frame.md), from their design.

**How it showed.** These edits changed what the code of a stored frame computes, and none of the hashes that a build compares:

- The variants of a type inside a durable field are reordered, and only `sort` or the iteration of an ordered collection reads their order.
- The variants of a type that a macro builds from another syntax are reordered, as in `define_scale!(Severity: Minor < Major)`.
- An integer inside a durable field is widened, and the code calls `wrapping_sub` or `to_le_bytes` on it.

**Cause.** The order of a stored type counted only in a comparison, and its width only in a cast. The index of a crate does not expand macros.

**Fix.** The order also counts where code sorts the type, or iterates a collection that it orders, unless that only feeds `sum`, `any` or the like. The width counts under methods that wrap.
The field of an unknown receiver, such as a closure's parameter, stands for every field of its name.
A type from a macro counts by the invocation and the macro's rules or, if it is stored, by the order of the arguments.

**Tests.** In `crates/pavane-compiler/src/crate_index/type_tests.rs`, three tests that were expected to fail now pass, and the two `only_code_that_reads` tests list what counts and what does not.
A node process refused a reordered key and a widened integer, and accepted an added variant.

**Cost.** Such a reordering or widening needs an attribute while an instance is stored, also where it is harmless.

**Still open.** Each has a test in that file that is expected to fail.

| Edit | Why the fix does not cover it |
|---|---|
| A reordering, if no declaration gives the operand's type | A macro sees no types. Counting every reached type would refuse the reorderings that the manual allows |
| A widening that only `checked_add`, `saturating_add`, `try_into` or an operator observes | Raising that limit is the purpose of a widening, which the manual allows |
| Another default variant of a stored type from a macro | Only the expansion shows it. A hash of the invocation would refuse an added variant |
