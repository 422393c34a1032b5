# A restart changed a stored `RangeInclusive` or IPv6 socket address

**Found by** a model that wrote none of the code, testing the language.

**How it showed.** After a restart, a `Cell` with the exhausted seats `1..=3` sold seat 3 again, and a durable loop made its last payment twice. `[fe80::1%7]:631` became `[fe80::1]:631`.

**Cause.** These types had a schema, but Borsh omits the `exhausted` flag of a `RangeInclusive`, and the `flowinfo` and `scope_id` of a `SocketAddrV6`. Messages lost them too.

**Fix.** Borsh owns the encodings, also inside an `Option` or a `Vec`, so the three types have no schema, and the compile error names a replacement.
Each replacement has the earlier schema and encoding, so stored fields need no migration.

| Standard type | Replacement | Holds |
|---|---|---|
| `SocketAddr` | `SocketAddress` | The whole address. One with a scope or flow label has a new tag |
| `SocketAddrV6` | `UnscopedAddressV6` | The IP address and port. The earlier encoding has no spare tag |
| `RangeInclusive<T>` | `InclusiveBounds<T>` | The bounds. It is no iterator, which a `Range` is |

A fork of Borsh would have kept the standard types. It was rejected: two of the three encodings cannot be extended, and the types of other crates implement the original's traits.

**Other types.** By Borsh's source, the remaining types with a schema lose no part of their value. They lose a capacity, the order of a hash table, the layout of a deque,
the sharing of an `Rc`, and whether a `Cow` borrows. A NaN has no encoding.

**Cost.** A program that stores or sends one of the three no longer compiles, even with only IPv4 addresses. A procedure whose text changes has another fingerprint.
The JSON form of `UnscopedAddressV6` is an object. What an earlier release has dropped stays lost.

**Tests.** `a_standard_type_whose_encoding_omits_state_is_an_error` in `crates/pavane/tests/language/compile_errors.rs`, and `crates/pavane/tests/storage/standard_types.rs`, whose fixture the build before this fix wrote.

**Host calls.** A model that reviewed the fix still lost both states in the result of a host call, which needed only an encoding. Its arguments and result now need a schema:
`a_host_call_cannot_have_a_type_whose_encoding_loses_state` failed before.

**Events and summaries.** `emit` and `Context::set_summary` lost them too, and now need a schema. `a_type_whose_encoding_loses_state_cannot_leave_a_role` covers both, and requests and results, which already needed one.
An event whose type derives only Borsh's traits no longer compiles. No encoding changes.

The other functions that take any Borsh value either hash it (`Signal::with`, `RecoveryId::hash_parts`), or exist to write the bytes that their caller has chosen (`encode`, `respond_with_view`).
