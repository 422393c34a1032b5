# The attribute for one widened integer also accepts another

**Found by** a model that wrote none of the code, testing [the refusal of widened integers](widened-integer-changes-logged-value.md).

**How it showed.** After a crash, a build widened one integer of a `Logged` value harmlessly, and declared the `#[compatible_edit]` from the error. After a second crash, a build that still
had the attribute widened an id that wraps, and started. Of eight acknowledged ids, two had no document and two had an older one.

**Cause.** `to` was a hash of only the widths and permutations, without their field or type, and `from` was always 0. Two edits with the same widths and number of conversion steps had one hash.

**Fix.** `from` is a hash of the widenings and reorderings with their positions in the type, and `to` one of the new type. Nodes whose stored types differ only by other edits, such as an added variant,
print the same attribute. A node that has also missed an earlier widening prints another one, and a build may declare both.

| Rejected | Because |
|---|---|
| A hash of the stored type as `from` | A node that missed a build with an added variant would need a second attribute for the same edit. |
| Only the hash of the new type | The attribute for a harmless widening would accept a harmful earlier one, on a node that has been down since before it. |

**Siblings.** Two exchanges of two variants had one hash too. The other attributes already have the hashes of both versions of their item.

**Tests.** `a_second_widening_is_refused_with_the_attribute_of_the_first` in `crates/pavane/tests/language/logged_orders.rs` failed before the fix.
`one_attribute_serves_nodes_whose_stored_types_differ_by_an_added_variant` and `the_attribute_of_a_second_widening_does_not_accept_the_first` cover the two rejected options.

**Cost.** None: no release has the attribute, and its hashes are not stored.
