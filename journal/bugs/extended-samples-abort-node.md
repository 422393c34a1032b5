# The extended search for samples aborts a node

**Found by** a model that wrote none of the code, testing fixes of migrations.

**How it showed.** Source that ran on 0.4.0 no longer started: "memory allocation of 72057594037927936 bytes failed". A type without a `Schema` had a `NonZeroU64`,
and a field whose hand-written decoder allocates as many bytes as a big-endian `u64` states. No release had the bug.

**Cause.** The search raises the first byte of each read, which makes that length 2^56. A failed allocation is no panic, so nothing catches it.
The search of 0.4.0 stopped at the `NonZero` field, and the [extended one](samples-missing-without-zero-value.md) of dc699d0f got past it.

**Fix.** The extended search raises a read of more than 4 bytes only in an input that the search of 0.4.0 also decodes, or if Borsh reports that a `NonZero` integer is zero.

**Siblings.** The repair of an invalid input also raised such a length, if the decoder rejected an empty value. The same rule covers it.
A decoder that allocates without a limit can still abort on an input of 0.4.0's search, as it did then, or if it assembles a 64-bit length from shorter reads.

**Tests.** `a_big_endian_length_that_0_4_0_did_not_raise_stays_zero` in `crates/pavane/tests/storage/samples.rs`.

**Cost.** As in 0.4.0, a type has [no sample](samples-miss-validated-record.md) if a hand-written validation rejects a zero in a read of more than 4 bytes.
