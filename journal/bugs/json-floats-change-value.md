# The HTTP interface stored another float than the client sent

**Found by** a model that wrote none of the code, testing users' protocols.

**How it showed.** 21 of 200 random `f64` values changed in their last bit, and `1e39` was accepted as an infinite `f32`.

**Cause.** `serde_json` parses floats approximately by default.

**Fix.** Its feature `float_roundtrip` is enabled.

**Tests.** `floats_keep_their_value` in `crates/pavane-core/src/request.rs`.

**Cost.** Floats parse more slowly. The store has none.
