# A misspelled field in a tagged enum was ignored

**Found by** a model that wrote none of the code, testing clients.

**How it showed.** `{"kind": "set", "value": 1, "if_vlaue": 99}` got the status 200, and the conditional write ran without its condition.

**Cause.** A node notices the fields that serde ignores while it parses. For `tag`, `untagged` and `flatten`, serde first buffers the contents.

**Fix.** `#[pavane::data(json)]` adds `deny_unknown_fields`. Serde still ignores the fields of a tagged unit variant, so each gets a function that
refuses them. A single `flatten` field is given all other fields, and refuses the unknown ones itself. [Several](bug-flattened-enum-refuses-labels.md)
are a compile error unless the type has the attribute.

Comparing the input with the serialized value would cover any type. It was rejected, since aliases and custom forms give false refusals.

**Siblings.** All of serde's representations are tested. A type that derives serde's traits without the macro needs the attribute itself.

**Tests.** `an_unknown_field_is_refused_in_each_representation` in `crates/pavane/tests/storage/parameters.rs` and
`several_flattened_fields_must_deny_unknown_fields` in `tests/language/compile_errors.rs`. Both failed before the fix.

**Cost.** These types also refuse unknown fields when a program parses them itself. The message has a line and a column instead of a path.
