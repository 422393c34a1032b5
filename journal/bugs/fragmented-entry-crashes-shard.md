# Reading a split record from the log crashed a shard

**Found by** a model that wrote none of the code, testing the store's histories. [The fragments of long records](large-migration-never-starts.md) caused it.

**How it showed.** With raised timeouts, 85 commits of 4 MB formed one batch. A later `read_log` of one of them ended the leader, and then its successor.

**Cause.** A role that reads its old entries took each as a whole record, and panicked at a fragment.

**Fix.** The reader joins the fragments of consecutive requests by the same rules as a follower, and gives the changes with the last one. Skipping
such a record was rejected, since acknowledged commits would be missing from the global log.

**Siblings.** The end of a record whose start was not read, and an abandoned start, give no changes. Nothing else parses entries.

**Test.** `a_role_reads_the_changes_of_a_split_record_with_its_last_fragment` in `crates/pavane/tests/storage/large_records.rs`, which panicked before the fix.

**Cost.** The leader holds such a record in memory while it reads it.
