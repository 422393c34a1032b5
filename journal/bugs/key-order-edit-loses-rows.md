# A build with another order of a table's keys lost rows

**Found by** a model that wrote none of the code, testing deployments of users' protocols.

**How it showed.** After a graceful stop, a build reversed the `Ord` of a key. It served all 100,000 rows, and after further writes and a restart, 79,365.

**Cause.** The stop fell inside a checkpoint pass. The new build continued from the stored key in its own order, so it repeated some rows and omitted
the others. Compaction then deleted their only copy. A new leader continues a pass in the same way.

**Fix.** Whoever applies a record that ends inside a table writes that chunk again from its own rows. It can continue the pass only if it got the same
bytes and cursor for each chunk of the table. The pass is then one that it could have written itself. Otherwise it starts a new one.

| Rejected | Reason |
|---|---|
| Never continue inside a table | A group whose leader changes often would never complete a pass. |
| Hash the source of `Ord`, or compare the keys beside the cursor | Both miss some edits, and the passes that 0.4.0 stored have no hash. |
| Hash all keys before the cursor | A new leader would read the table in one step. |

**Siblings.** A `Sequence` continues from an index, and the store's table from bytes. A key of another type already starts a new pass. The cursor of a
user's own `Durable` type is documented as a part of its format.

**Tests.** `crates/pavane/tests/storage/key_order.rs`, whose first test failed before the fix.

**Cost.** A follower and a recovery encode the chunks of a large `Table` once, as the writer does.
