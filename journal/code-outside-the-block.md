# Stored data whose meaning depends on code outside the block

**Found by** a model that wrote none of the code, testing the projection under deployments. One half is fixed up to a size, and the
other is open.

## The changes of a `Logged` field

**Symptom.** A build added a fee to `apply_change`. After `restart`, an acknowledged balance of 1,000 read 910.

**Cause.** A restart, and each follower, applies the logged changes with its own code, and the schema covers only their types.

| Value | Each record holds | Another `apply_change` |
|---|---|---|
| Up to 4 KiB | The value | Keeps the value |
| Up to 256 KiB | The changes, and a checksum of the result | Is refused when it replays them, with the remedy: a new variant of `Change` |
| Larger | The changes, and a checksum after changes of twice the value's size | **Open:** unnoticed for the changes since the last checksum |

Also unchecked are the changes that version 0.4.0 logged, and those of a build with other stored types.

A checksum in every record was rejected for large values: encoding 3 million rows for each write took 570 ms, above the election
timeout. Logging the value at a graceful stop covers neither a crash nor a follower. A hash of the code would also refuse edits that
change nothing.

**Tests.** `crates/pavane/tests/language/logged_values.rs`, whose last test is expected to fail.

**Cost.** A value up to 256 KiB is encoded once for each record that changes it, at the writer and, above 4 KiB, at each reader.
The new items belong to record format 4.

## Stored frames: open

A frame stores a decision as a number, and a build exchanges the numbers in two functions outside the block. The frame then takes
the other arm. `an_edit_outside_the_block_keeps_the_meaning_of_a_stored_frame` shows it, and is expected to fail. No fix was built.

Whether two builds give a stored value the same meaning is the equivalence of programs, which is undecidable. A sound check must
therefore refuse some harmless edits:

| Design | Objection |
|---|---|
| Refuse any other executable while frames are stored | A frame that waits for ever blocks every deployment, including the fix of its own panic. |
| Hash the crate's functions and constants that the fingerprinted code can reach | A macro has no types, so it would resolve methods by name and reach most of the crate. It misses other crates. It needs a new field in stored frames, and an override for suspended instances. |
| A version attribute in the fingerprint | It helps only an author who has noticed the change. |

The second is the one to try.
