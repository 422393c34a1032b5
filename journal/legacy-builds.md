# Builds and types whose data has no schema

## Leaving 0.1.0 or 0.2.0

Their fields have no schema and their frames no hash of code. A struct that was reordered, or an `if` whose arms were exchanged,
in the deployment that left them was misread. The data cannot show that: both readings decode.

| Option | Result |
|---|---|
| Refuse all such data until the operator confirms | Safe, but every unchanged program fails its first upgrade |
| Ask the old executable | It has no flag that describes it |
| Its projection | A release build of the `pavane new` register by 0.2.0 holds the whole JSON. Long expressions are abbreviated |
| Its types | They exist only as machine code. The names that a derived `Debug` prints are adjacent (`Versionedversionvalue`), unless the linker merges one with an equal constant |
| Disassemble `Debug::fmt` | It depends on the architecture and on inlining, and still shows no field type. Not built |
| Modification times, as cargo uses them | They cover an upgrade in place, but not a fresh checkout, and a copied data directory looks newer than an edit |

The projection, the names and the times are combined: contents that refute always refuse, contents that confirm
install, and otherwise the times decide. This is evidence and not proof: a field whose type changes, with the same name and size, passed, so
[names no longer confirm a field](bugs/legacy-field-types.md).
The shipped crates have changed since those versions, and declare `opens-legacy-data`, which stored clusters of both test.

## Types without a `Schema`

They counted by the value that zeros decode as, which has the first variant and empty collections; messages had not even that.
A compile error would exclude every foreign type, because of the orphan rule. A node now raises each byte at which the decoder
starts a read, and follows each input whose `Debug` text has a new shape. Raising other bytes would give lengths of millions.
The hashes of 0.3.0 are still accepted for stored frames and fields, so that one deployment has only its checks.
