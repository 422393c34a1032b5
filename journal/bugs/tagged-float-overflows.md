# HTTP accepted `1e39` as an infinite `f32` inside a tagged enum

**Found by** a model that wrote none of the code, testing [the fix of floats](json-floats-change-value.md).

**How it showed.** A request with `{"op": "Scale", "factor": 1e39}` ran with an infinite factor. Outside the enum, that number was refused.

**Cause.** For `tag`, `untagged` and `flatten`, serde buffers each number as an `f64`, and casts it.

**Fix.** If a parsed request has a float that is not finite, and its JSON has a number beyond the range of `f32`, the node parses it again with those
numbers clamped. It refuses the request unless the same infinities remain.

| Rejected | Reason |
|---|---|
| Refuse every number beyond that range | An `f64` may hold it. |
| Refuse every infinity in a request | It may be the default of a field. |

**Siblings.** The test covers all three representations, since it reads only the result. Serde tests the range of a buffered integer itself.

**Test.** `a_buffered_number_must_fit_its_float` in `crates/pavane-core/src/request.rs`, which failed before the fix.

**Cost.** Each JSON request is traversed once more, without an allocation.
