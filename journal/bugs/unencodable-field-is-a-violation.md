# A volatile value without an encoding was a violation

**Found by** a model that wrote none of the code, testing users' protocols.

**How it showed.** A volatile NaN, or a volatile `Vec` of a zero-sized type, was reported as a panic. A node runs both programs.

**Cause.** The checker keeps a state as its encoding, and Borsh refuses both values. The search cannot continue, but that is a limit of the checker and no verdict.

**Fix.** The result is `incomplete`, with the field, Borsh's reason and a trace. In a durable field, a durable frame, a message or an event the value
stops a node too, and stays a violation.

| Option | Result |
|---|---|
| Name the field in the violation | The first version. The verdict was still wrong |
| Another encoding for states | Not possible for users' types, whose only traits are those of Borsh, and whose derives call Borsh's own code for `f64` and `Vec` |
| A patched Borsh in the checker | Rejected: it would also accept the messages that stop a node |

**Siblings.** A variable of a volatile frame had the same verdict, and has the same fix.

**Tests.** `a_volatile_value_without_an_encoding_leaves_the_search_incomplete` and `a_durable_value_without_an_encoding_is_a_violation`.

**Cost.** None.
