# Three edits that the manual lists as hashed changed a stored frame

**Found by** a model that wrote none of the code, testing [the hashes of code that reads stored values](function-outside-block.md).

**How it showed.** A stored commit became an abort after a new first variant under `*self.decision as u8`, an edit of a path dependency's trait method that came through `use super::*`,
or an `impl PartialOrd` in place of the derive.

**Cause.** A cast counted only beside the name of its enum, and an import only in the caller's own module. The third edit has [its own entry](handwritten-operator-changes-logged-value.md).

**Fix.** A cast or an import counts for the whole search. That [refused a harmless edit](integer-cast-refuses-added-variant.md), and [five edits of types](type-edits-change-stored-frame.md) were still missed.

**Tests.** `a_cast_field_a_replaced_derive_and_an_inherited_import_are_noticed` in `crates/pavane-compiler/src/crate_index/reach_tests.rs`.
It was written with the fix, and not run before it. With the fix reverted later, none of its three edits was noticed.
