# A record whose decoder rejects zeros has no sample

**Outdated status:** no test on this page is still expected to fail. [Known issues](../../KNOWN_ISSUES.md) lists the open bugs.

**Found by** a model that wrote none of the code, testing fixes of migrations.

**How it showed.** The hand-written decoder of a struct without a `Schema` rejected a zero in each of two `u64` fields.
A build reordered the variants of an enum in it, started, and read `Live` as `Deleted`.

**Cause.** No generated input decodes, so only the type's name counts. The search raises one read at a time, and
[no read of more than 4 bytes](extended-samples-abort-node.md) for a hand-written validation.

**Open.** No fix was tried: such a read may be a big-endian length, and raising it can abort the node. A `Schema` for the type avoids the bug.

**Tests.** `exchanged_fields_beside_a_validated_record_change_the_hash` in `crates/pavane/tests/storage/samples.rs` is expected to fail.
