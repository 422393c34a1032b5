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

**How it showed.** A step assigned a new value to the field. Its request succeeded, and a restart gave the old value. Only the checker reported that, in a scenario that reached it.

**Cause.** A node sees a field only through `Durable`. After an assignment, the field has the same address and type, and `has_changes` is false, as for an untouched one.

**Fix.** `Durable::get_identity` is a required method. A node compares the token in that `ValueIdentity` at each visit of the field, which precedes the step's outputs, and then renews it.
Another token is a panic, in a node and in the checker. That covers `take`, `swap`, `*self = ...` in a method, and the assignment of a whole role.
A clone from the same step has the current token and the pending changes, so its assignment is valid and is stored.

The value is refused and not logged whole: a phased type does not fit one chunk, and the cursor of a running pass would belong to the old value.

**Not covered.** A method that changes the type's own fields without recording it, or copies the identity into other contents, breaks the contract of `has_changes`. The checker reports that.

**Tests.** `assignment_to_a_field_of_a_custom_type_is_refused` and `assignment_of_the_changed_current_value_is_stored`, each with and without `can_batch_changes`.

**Cost.** One comparison for each visit. A custom type of 0.6.0 compiles only with the new method: add a `#[borsh(skip)]` field, or return the identity of a `Durable` value inside it. No stored format changes.
An assignment of a new value whose pending changes replace the old one was valid, and now needs a clone of the old identity, as for `Counter` in `custom_records.rs`.

| Option | Fails because |
|---|---|
| Compare the encoding after each step | A step then takes time in proportion to the value, which for a shard is all of its data |
| Give the role a wrapper in place of the field | The macro cannot tell a custom type from an alias of `Table`, and `DerefMut` still permits the assignment |
| Refuse `self.FIELD = ...` in the macro | It does not see the role's methods, or `mem::take` |

A replay of each step's changes would be exact. It was measured outside a node, on a `BTreeMap<u64, u64>` with one core of a loaded AMD EPYC, as the least of nine runs:

| Rows | A step without changes: encode and compare | A step with one change: also decode a copy, apply and encode it |
|---|---|---|
| 1,000 | 4 µs | 18 µs |
| 1,000,000 | 3.9 ms | 17 ms |

Each step of the role would pay it, so a valid program with a million rows would fall to about 60 writes a second. A limit on the size would leave the loss to the largest values.

## The clone of a type that wraps a `Table`

**Found by** a model that wrote none of the code, testing that fix on real nodes.

**How it showed.** A type returned the identity of its `Table`. Its method changed a clone and assigned it to `*self`, and the node panicked. No data was lost, but the program was valid.

**Cause.** The clone of a library type had no token. In a field of its own it must have none, because that field's token is not renewed at each visit, and a stale clone would pass.

**Fix.** The token of a custom field has `ValueIdentity::CUSTOM_TOKEN_BIT`, and the clone of a library type keeps only such a token. A stale clone is still refused. A field of a library type never has that bit, so it logs any clone whole.

**Tests.** `assignment_of_a_current_clone_of_a_wrapped_table_is_stored` failed before. `assignment_of_another_clone_to_a_wrapped_table_is_refused` covers a stale clone and that of another field.

**Cost.** None. Tokens are not stored.
