# The removal of an old key removes a migrated row

**Found by** a model that wrote none of the code, testing migrations.

**How it showed.** A table had the keys `{ zone: 1, id: 7 }` and `{ zone: 2, id: 7 }`, and the first was removed. After a migration of the key to `{ id }`, the table was empty.

**Cause.** A replay migrates the key of every logged change. The remaining keys stayed distinct, but the changes of the removed key applied to the other's row.

**Fix.** During a replay, the table keeps the hashes of the values from which each row's key was migrated. A change from other values makes the build skip to the next checkpoint, and refuse the data if there is none.
The error names the remedy, a `migrate` on the role, which replays the table with its old key. Comparing the stored bytes would not do, since the records of two earlier builds encode one key differently.

**Siblings.** The removed key could also overwrite the row's value. A migration that merges two remaining rows, which dropped one silently, is refused too.
Keys of a map or set inside a value are converted with that value, so only the documented rule protects them.

**Tests.** `crates/pavane/tests/storage/migrated_keys.rs`.

**Cost.** A copy of each migrated key and its hashes stays in memory until the table's next change.
