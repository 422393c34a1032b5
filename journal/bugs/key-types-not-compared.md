# Calls with an equal key did not join

**Found by** a model that wrote none of the code, testing the language.

**Symptom.** `key (account)` with a `u64` of 1 and `key (1)` started two instances, and an account was charged twice.

**Cause.** Keys are compared by their encoding, and each call encoded its key with the type that Rust inferred there.

**Fix.** Each callee exports one function that encodes its keys, so rustc checks them and infers a literal's type. The type comes
from `#[key(Type)]`, or from a key that spells it. Where two keys could differ and none does, the compiler asks for the attribute.
Rejected: a type id in the key, with which the two calls still would not join; a check at run time, which would stop the node; a
canonical encoding, which would not match stored keys.

**Siblings.** Messages, arguments and results have declared types.

**Tests.** `a_literal_key_joins_the_instance_of_an_equal_variable`, `all_keys_of_a_procedure_have_one_type` and
`attributes.pavane`.

**Cost.** A keyed call from another block may need the attribute. Stored keys are unchanged.

The stored keys of a literal [needed a further fix](stored-key-not-joined.md).
