# A migration that assigned a value of a custom type stored none of it

**Found by** a model that wrote none of the code, testing `Durable` types of its own.

**How it showed.** All rows were served after the migration, and none after a restart. The old field counted as consumed.

**Cause.** Only the types of the library notice an assignment. The checker reports one in a step, but runs no migration.

**Fix.** After the migrations, the node replays the changes of each custom field on a copy of its earlier value. If the result differs, the role does not start, and nothing is stored.

Logging the value whole was rejected: a phased type does not fit one pass, and no schema covers the Borsh encoding of a custom type.
The `Store` of a shard is exempt, since copies of it might not fit the memory, and its one migration only calls `prepare_part`.

**Cost.** The start that migrates encodes each custom field up to three times, and decodes one copy.

**Test.** `migration_whose_changes_do_not_rebuild_its_result_is_refused`.
