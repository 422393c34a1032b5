# A reused name took the data of a renamed variant

**Found by** a model that wrote none of the code, testing [the fix for deleted attributes](deleted-attribute-reverts-data.md), whose entry has
the design and the cost.

A build renamed a variant or a field of a struct, and a later one reused the old name, which then got the values of the oldest records. Such a
renaming was missing from the decisions that a schema section records. It is now among them.

**Test.** `a_later_build_may_reuse_the_name_of_a_renamed_or_removed_variant` in
`crates/pavane/tests/storage/ambiguities.rs`, which failed before the fix.
