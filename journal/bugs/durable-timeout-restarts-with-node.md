# Each restart gave a durable timeout its whole duration again

**Found by** a model that wrote none of the code, testing the projection.

**How it showed.** A timeout of 4 s never fired on a node that restarted every 2 s.

**Cause.** A frame stored the duration, since a node has no clock that outlasts it.

**Fix.** A role stores its uptime with each record in which a timeout runs, and frames store deadlines on that clock. An idle role writes a record
after an eighth of the time since its start, between 250 ms and 60 s, and at a graceful stop. A deadline on the wall clock was rejected: a step of
that clock, or another leader's clock, would end a timeout early. Storing each frame again would cost a row for each.

**Siblings.** `sleep` and `within` use the same timeouts. Timers are volatile. A frame of an earlier version gets its whole duration once more.

**Tests.** `crates/pavane/tests/language/durable_timeouts.rs`. `a_restart_keeps_the_elapsed_time_of_a_durable_timeout` failed before the fix.

**Cost.** Stored frames have version 4. An idle role with a durable timeout syncs once a minute, and more often after its start. Downtime does not count.
