# A misspelled field in a tagged enum was ignored

**Found by** a model that wrote none of the code, testing clients.

**How it showed.** `{"kind": "set", "value": 1, "if_vlaue": 99}` got the status 200, and the conditional write ran without its condition.

**Cause.** A node notices the fields that serde ignores while it parses. For `tag`, `untagged` and `flatten`, serde first buffers the contents.

**Fix.** `#[pavane::data(json)]` adds `deny_unknown_fields`. Serde still ignores the fields of a tagged unit variant, so each gets a function that
refuses them. A single `flatten` field is given all other fields, and refuses the unknown ones itself. [Several](flattened-enum-refuses-labels.md)
are a compile error unless the type has the attribute.

That leaves the types that derive serde's traits without the macro. Comparing the input with the serialized request covers any type, but aliases
and omitted defaults would give false refusals. So the node tests each field that the serialized request lacks: it is unknown if six values of
different kinds all give the same request. Of the fields with the same keys around them it tests the first, and at most 128 in all.

**Siblings.** All of serde's representations are tested.

**Tests.** `an_unknown_field_is_refused_in_each_representation` and `a_type_that_derives_serde_by_hand_refuses_unknown_fields`
in `crates/pavane/tests/storage/parameters.rs` and
`several_flattened_fields_must_deny_unknown_fields` in `tests/language/compile_errors.rs`. All failed before the fix.

**Cost.** These types also refuse unknown fields when a program parses them itself. The message has a line and a column instead of a path.
A node parses each JSON request a third time, and serializes it once.
