# A type that zeros do not decode as has no sample

**Outdated status:** no test on this page is still expected to fail. [Known issues](../../KNOWN_ISSUES.md) lists the open bugs.

**Found by** a model that wrote none of the code, testing migrations.

**How it showed.** A struct without a `Schema` had two `u8` fields and a `NonZeroU32`. A build exchanged the two fields, started, and read each with the other's value.

**Cause.** Every input ended in zeros, so none decoded, and only the type's name counted.

**Fix.** When the decoder rejects those zeros, the [extended search](samples-skip-numbered-variants.md) raises its last read until it continues, or an earlier one if it then succeeds. It tries up to 65,536 such inputs for a type.

**Siblings.** The same repair finds variants and elements with such a field, and nested enums without the tag 0.

**Tests.** `crates/pavane/tests/storage/samples.rs`.

**Cost.** That of the extended search.

**Open.** A value still has no sample if it exceeds 1 KiB, as one whose first variant is recursive does, or if [a hand-written validation](samples-miss-validated-record.md) needs several nonzero fields, or one of more than 4 bytes.
Longer inputs were not tried: every start of a node would format thousands of large values. `exchanged_fields_of_a_value_beyond_1_kib_change_the_hash` is expected to fail.
