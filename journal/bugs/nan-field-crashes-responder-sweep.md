# A NaN in a volatile field ended the node

**Found by** a model that wrote none of the code, testing users' protocols.

**How it showed.** The node served until a request had been deferred for 20 s, and then panicked outside any step.

**Cause.** The search for dropped responders encodes volatile fields and frames, and Borsh refuses NaN.

**Fix.** A field or frame without an encoding counts as holding every responder. The search catches the panic, since the generated encoders return no error.

**Tests.** `a_deferred_request_outlasts_a_field_without_an_encoding` in `crates/pavane/tests/language/scheduling.rs`.

**Cost.** While such a value exists, no dropped responder is refused, and each search logs the panic.
