# A field without an encoding gave a violation that named nothing

**Found by** a model that wrote none of the code, testing users' protocols.

**How it showed.** A volatile NaN, or a volatile `Vec` of a zero-sized type, was a panic inside Pavane's codec. A node runs both programs.

**Cause.** The checker keeps a state as its encoding, and Borsh refuses both values.

**Fix.** The violation names the field and Borsh's reason, and docs/assumptions.md states the requirement. The search cannot continue without an encoding,
and the same value would stop a node in a message or a durable field.

**Test.** `a_field_without_an_encoding_is_named_with_the_cause`.

**Cost.** None.
