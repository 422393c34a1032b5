# A tagged enum with a skipped variant did not compile

**Found by** a model that wrote none of the code, testing [the refusal of unknown fields](json-tagged-enum-ignores-unknown-fields.md), which had caused it.

The macro added `deserialize_with` to each unit variant, which serde refuses beside `skip`. Such variants are now left alone.

**Test.** `Tagged` in `crates/pavane/tests/storage/parameters.rs` has one.
