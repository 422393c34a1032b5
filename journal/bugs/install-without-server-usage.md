# Certificates were saved that no connection accepted

**Found by** a model that wrote none of the code, testing reconfiguration and platforms. `install` accepted a `node.pem` without `serverAuth`. `init`
wrote one with the wrong issuer, or above 64 KiB, and `add-authority` one without the host of an added machine.

**Cause.** Only the use as a client was verified, and `init` verified nothing.

**Fix.** The validation runs a handshake in memory. Issuing verifies the size and the issuer, and a node refuses to lose its own host. [The related
entry](stale-certificates-pushed.md) has the siblings and the cost.

**Test.** The unit tests of `tls/certificates.rs`, and `command_on_an_original_machine_keeps_the_host_of_an_added_one`.
