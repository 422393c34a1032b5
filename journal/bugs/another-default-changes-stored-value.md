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

## A default that the chunks omit

**Found by** a model that wrote none of the code, reviewing this fix.

A type may write no chunk for a value that equals its default. The hash of the chunks is then the same for each default, so a build with another one was accepted: a confirmed balance of 15 became 505.

The encoding differs and the chunks are equal. The same holds for a valid edit: a type gains a variant of its records, and a field that is empty by default. The two hashes cannot tell these apart.

**Fix.** Such a build is refused. The error gives an id of both formats, with which `legacy_types` declares that the value is the same. A later edit has another id.

| Rejected option | Fails because |
|---|---|
| Require an equal encoding, without a declaration | The valid edit would need a migration |
| Require it only if the chunks are empty | It misses a type that omits only one of its fields |
| Store the encoding, and decode it in the new build | No schema describes it, so after the valid edit it does not decode |
| Accept an encoding that has only gained zero bytes | It accepts a change from 1 to 256 beside a new field |

**Cost.** The valid edit needs the attribute for one deployment. The earlier build then refuses the data, as it does after a new variant.

**Tests.** `another_default_without_chunks_does_not_change_a_stored_value`, which was expected to fail, and `another_encoding_of_the_default_needs_its_own_declaration`.
