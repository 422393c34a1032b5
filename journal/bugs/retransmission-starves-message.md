# A retransmission could starve a message, and had no bound

**Found by** a model that wrote none of the code, by reading, while it tested the language.

**How it showed.** In a test whose transport keeps 8 messages of each burst, a lost message behind 32 deferred ones never arrived. One
retransmission of 40 messages of 1 MiB sent all of them, and each one listed every unacknowledged message of the role.

**Cause.** Each burst had the same order, a full connection drops the end of a burst, and deferred messages stay at its start for ever.
A batch was limited only by its count.

**Fix.** A batch ends after 4 MiB, and a retransmission after 16,384 messages or 32 MiB; the next continues with the remaining channels.
Each burst but the first starts at a pseudorandom message. Sending deferred messages last was rejected, since an overloaded receiver can
refuse others for as long. So was polling without the payload, which a receiver that has lost its disk would take for the message.

**Siblings.** The probes of the collector and the keepalives are small, and repeat only after seconds.

**Tests.** `crates/pavane/tests/language/retransmission.rs`, whose two tests failed before the fix.

**Cost.** A channel catches up at 40 MiB a second at most, with the default interval. Repeated messages may arrive out of order, and are then buffered.
