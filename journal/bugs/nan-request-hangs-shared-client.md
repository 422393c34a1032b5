# One request with a NaN hung the other calls of a client

**Found by** a model that wrote none of the code, testing users' protocols.

**How it showed.** The call panicked. Concurrent calls never ended, and later ones panicked.

**Cause.** The request was encoded under the mutex of the connection, which the panic poisoned.

**Fix.** A request without an encoding is refused as `invalid`.

**Tests.** `request_without_an_encoding_is_refused_and_keeps_the_connection` in `crates/pavane-runtime/src/client/mod.rs`.

**Cost.** None.
