# A widened integer changed a `Logged` value

**Found by** a model that wrote none of the code, testing [the refusal of reordered variants](reordered-variants-change-logged-value.md).

**How it showed.** A value assigned ids with `wrapping_add`. After SIGKILL, a build changed their type from `u16` to `u32`. It started, and four acknowledged ids had no document.

**Cause.** The unchanged `apply_change` replayed with the wider type. A converted value has no checksum, and `hash_reordering` covered only reorderings.

**Fix.** That hash also covers widened integers, so the start is refused in the same way. The attribute that accepts one widening [at first also accepted a later one](old-attribute-accepts-later-widening.md).

**Tests.** `changes_are_not_replayed_with_a_widened_integer` in `crates/pavane/tests/language/logged_orders.rs`.
It was written with the fix, and not run before it. With the fix reverted later, it failed: the build started.
