# The attribute for one widened integer also accepts another

**Open.**

**Found by** a model that wrote none of the code, testing [the refusal of widened integers](bug-widened-integer-changes-logged-value.md).

**How it showed.** After a crash, a build widened one integer of a `Logged` value harmlessly, and declared the `#[compatible_edit]` from the error. After a second crash, a build that still
had the attribute widened an id that wraps, and started. Of eight acknowledged ids, two had no document and two had an older one.

**Cause.** `hash_reordering` hashes only widths and permutations, without their field or type, and `from` is always 0. Two edits with the same widths and number of conversion steps have one hash.

**Proposed fix, not tried.** Use a hash of the stored schema as `from`, and one of the new schema as `to`.

**Tests.** `a_second_widening_is_refused_with_the_attribute_of_the_first` in `crates/pavane/tests/language/logged_orders.rs` is expected to fail.
The control is `a_second_widening_is_refused_without_an_attribute`.
