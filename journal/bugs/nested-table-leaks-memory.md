# A table that was no durable field kept all its changes

**Found by** a model that wrote none of the code, testing durable types.

**How it showed.** 300,000 overwrites of one row in a `Table` inside a `Table` took 827 MiB.

**Cause.** `Table` and `Logged` appended each change to a buffer that only the record of a durable field empties.

**Fix.** A `Table` keeps the net change of each key, and forgets a key that was inserted and removed, so the changes are bounded by its
contents. A `Logged` drops changes that exceed its value, and logs the value instead.

Recording only while the value is bound to a field was rejected. A `Durable` type of the user's own may delegate to a `Table`, which then
has no binding and would silently log nothing. A compile error would break working programs.

The first version measured the value in each record of more than 4 KiB, which a second model timed at 570 ms for 3 million rows. The length is now
remembered; `a_large_logged_value_is_not_measured_for_each_record` shows it.

**Siblings.** `Cell` and `Sequence` keep only a flag and an index.

**Tests.** `a_table_keeps_only_the_net_change_of_each_key` and `a_logged_value_replaces_changes_that_outgrow_it` in
`crates/pavane/tests/storage/record_sizes.rs`. Both failed before the fix.

**Cost.** A nested table still keeps an encoded copy of each row that it has changed.
