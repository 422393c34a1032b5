# The replacement of an authority cut off every running client

**Found by** a model that wrote none of the code, following the manual.

**How it showed.** All documented steps succeeded, since open connections continue. At the next restart of the gateways both clients failed until their timeout.

**Cause.** The clients read their certificates once.

**Fix.** Each new connection reads them again. While the files are unusable, as during a copy, the earlier ones apply. Reloading only after a failed handshake was rejected: in TLS 1.3 a refused client certificate fails the first read, not the handshake.

**Tests.** `client_configuration_outlasts_the_replacement_of_the_authority`, and `test_new_connection_uses_the_replaced_certificates`, which failed before.

**Cost.** A few small reads for each TLS connection. `ClientConfig` has the new field `tls_directory`.
