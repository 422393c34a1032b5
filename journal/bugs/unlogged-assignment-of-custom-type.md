# A migration that assigned a value of a custom type stored none of it

**Found by** a model that wrote none of the code, testing `Durable` types of its own.

**How it showed.** All rows were served after the migration, and none after a restart. The old field counted as consumed.

**Cause.** Only the types of the library notice an assignment. The checker reports one in a step, but runs no migration.

**Fix.** After the migrations, the node replays the changes of each custom field on a copy of its earlier value. If the result differs, the role does not start, and nothing is stored.

Logging the value whole was rejected: a phased type does not fit one pass, and no schema covers the Borsh encoding of a custom type.
The `Store` of a shard is exempt, since copies of it might not fit the memory, and its one migration only calls `prepare_part`.

**Cost.** The start that migrates encodes each custom field up to three times, and decodes one copy.

**Test.** `migration_whose_changes_do_not_rebuild_its_result_is_refused`.

## An assignment in a step

**Open.** Only the checker reports it, in a scenario that reaches it. `assignment_to_a_field_of_a_custom_type_is_stored` is expected to fail.

A node sees a field only through `Durable`. After an assignment, the field has the same address and type, and `has_changes` is false, as for an untouched one.
Only the methods that read the whole value tell the two apart. None of these was built:

| Option | Fails because |
|---|---|
| Compare the encoding after each step | A step then takes time in proportion to the value, which for a shard is all of its data |
| Require an identity, as the library's types have | Every type that follows the documentation of 0.6.0 stops compiling. An assignment to one of its own fields keeps the identity |
| Give the role a wrapper in place of the field | The macro cannot tell a custom type from an alias of `Table`, and `DerefMut` still permits the assignment |
| Refuse `self.FIELD = ...` in the macro | It does not see the role's methods, or `mem::take` |

No static rule is exact either. An assignment is valid if the new value has pending changes that replace the old one, as for `Counter` in `custom_records.rs`. Only a replay of those changes tells the two apart.

That replay was measured outside a node, on a `BTreeMap<u64, u64>` with one core of a loaded AMD EPYC, as the least of nine runs:

| Rows | A step without changes: encode and compare | A step with one change: also decode a copy, apply and encode it |
|---|---|---|
| 1,000 | 4 µs | 18 µs |
| 1,000,000 | 3.9 ms | 17 ms |

Each step of the role would pay it, so a valid program with a million rows would fall to about 60 writes a second. A limit on the size would leave the loss to the largest values.
