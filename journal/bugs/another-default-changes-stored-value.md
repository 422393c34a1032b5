# Another `Default` of a custom `Durable` type changed its stored value

**Found by** a model that wrote none of the code, testing `Durable` types of its own.

**How it showed.** A build whose `Default` lacked a row opened the log of one that had it, and served the value without that row.

**Cause.** A replay starts from the default value, which neither a record nor the schema described.

**Fix.** The stored type has a hash of the default's encoding and one of its chunks. A build refuses the data if both differ, and so does `init`. Either one can change for an equal value:
no schema covers the encoding, and the chunks may gain a variant.

Logging the default whole was rejected. A phased type does not fit one chunk, and a type whose `begin_rebuild` keeps the default's rows depends on them after a checkpoint too.

The first version also changed the ids of `legacy_types`, so the store refused the `Archive` of 0.5.0. The upgrade tests showed it.

**Not covered.** Data of 0.6.0 and earlier releases has no hashes until this release has written a record.

**Cost.** A role with a custom type writes one checkpoint pass after the upgrade. A deliberate edit needs a migration to a field with another name.

**Test.** `build_with_another_default_refuses_the_stored_value`, which failed with "the stored value has changed".
