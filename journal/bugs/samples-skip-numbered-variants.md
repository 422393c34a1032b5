# Samples skip variants whose names differ only in digits

**Outdated status:** no test on this page is still expected to fail. [Known issues](../../KNOWN_ISSUES.md) lists the open bugs.

**Found by** a model that wrote none of the code, testing migrations.

**How it showed.** An enum without a `Schema`, `{ Raid0, Raid1, Raid6 }`, gained `Raid5` before `Raid6`. The node started, and read a stored `Raid6` as `Raid5`.

**Cause.** The search took a byte for a number, and stopped raising it, once two `Debug` texts were equal apart from their digits. It never decoded the third variant.

**Fix.** An extended search keeps the digits of identifiers. Stored data has the hash of the original search, so that one still runs.
If the two differ, fields, messages, frames and keys carry both, and data with only the original hash opens. A role whose field lacks the second hash writes it when it starts.
Other types keep their hashes.

**Siblings.** A hand-written `Debug` may print variants as plain numbers, so the search also continues at a byte that rejects 127. See also [types that zeros do not decode as](samples-missing-without-zero-value.md).

**Tests.** `crates/pavane/tests/storage/samples.rs`, for fields and frames, and with logs that 0.4.0 wrote.

**Cost.** Each type without a `Schema` is sampled twice. A role with an affected field writes one checkpoint after the upgrade. Appending a numbered variant is now refused, like any other edit.

**Open.** 0.4.0 stored the same bytes for both enums, so nothing can detect the edit in the build that upgrades from it.
`a_numbered_variant_in_the_build_that_upgrades_from_0_4_0_is_refused` is expected to fail.
