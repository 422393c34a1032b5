# A flattened enum refused valid requests

**Found by** a model that wrote none of the code, testing [the refusal of unknown fields](json-tagged-enum-ignores-unknown-fields.md), which had caused it.

A tagged enum that was flattened beside a map saw the map's entries, and refused them. A flattened enum alone had no form that both compiled and worked.

A single flattened field now gets all other fields, and needs no attribute. The macro cannot tell an enum from a struct, so several flattened fields
are a compile error, whose message offers deriving serde's traits by hand.

**Tests.** `Command` and `Query` in `crates/pavane/tests/storage/parameters.rs`, and `several_flattened_fields_must_deny_unknown_fields`.

**Cost.** A type that flattens a map and another field needs that change.
