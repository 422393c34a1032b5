# Deleting `renamed_from` emptied a table

**Found by** a model that wrote none of the code, testing [the fix for deleted attributes](deleted-attribute-reverts-data.md), whose entry has
the design and the cost.

With `drop_unknown_fields`, a build without the attribute dropped the records under the old name, and ignored the complete checkpoint after them.
A dropped field that the writer of a schema section has renamed or converted now counts as a difference.

**Test.** `a_renamed_field_is_not_dropped_as_unknown_once_its_attribute_is_deleted` in
`crates/pavane/tests/storage/ambiguities.rs`, which failed before the fix.
