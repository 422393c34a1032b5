# Adding a variant again undid its migration

**Found by** a model that wrote none of the code, testing [the fix for deleted attributes](deleted-attribute-reverts-data.md), whose entry has
the design and the cost.

A build whose types equalled those of the oldest records was taken for their writer, and served the values from before the migration. That
exemption is gone.

**Test.** `a_later_build_may_reuse_the_name_of_a_renamed_or_removed_variant` in
`crates/pavane/tests/storage/ambiguities.rs`, which failed before the fix.
