# A migration of a `SpillSequence` deleted its payloads

**Found by** a model that wrote none of the code, testing the language's storage.

**How it showed.** A role's `migrate` moved a `SpillSequence` of 40 MiB into another field. The node deleted the log before its checkpoint
with its first write, and reading a payload then panicked.

**Cause.** After recovery, the node asked only the fields which offsets they still read. The value that awaited its migration was no field.

**Fix.** Those values count too, until the record of the migration is synced. Asking the fields after the migration was rejected: if it drops
the payloads and the node crashes before the sync, the previous build needs them.

**Siblings.** Every later offset comes from the fields at the time of a record, and applies once that record is synced. A replicated role spills nothing.

**Test.** `the_payloads_of_a_migrated_field_are_retained` in `crates/pavane/tests/storage/migrations.rs`, which failed before the fix.

**Cost.** None.
