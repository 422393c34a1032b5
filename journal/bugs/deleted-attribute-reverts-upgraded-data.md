# Deleting an attribute changed values that 0.4.0 had converted

**Found by** a model that wrote none of the code, testing [the fix for deleted attributes](deleted-attribute-reverts-data.md), whose entry has
the design and the cost.

The schema sections of 0.4.0 record no decisions, and were trusted. The role is now rebuilt from the pass after such a section once that is
complete, unless it has a phased field.

**Test.** `a_checkpoint_of_version_0_4_0_overrides_the_records_that_it_has_converted` in
`crates/pavane/tests/storage/ambiguities.rs`, which failed before the fix.
