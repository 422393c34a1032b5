# A graceful stop lost the events of stored steps

**Found by** a model that wrote none of the code, testing the language on a cluster.

**How it showed.** An embedded node was stopped while it kept writing. The application got `Closed` without `Lagged`, and after a restart the node had
more sales than the application had events.

**Cause.** The event loop ended at the drain's deadline with a write in progress. The write completed, and nothing dispatched its outputs.

**Fix.** An embedded node runs no step after the deadline, syncs its remaining changes and dispatches their outputs. It reports the events that are
still held as `Lagged`: those of an uncommitted batch, or those before a failed write. Reporting all of them that way was rejected, since the manual
promises the events of the drain.

**Siblings.** The second for which a stop waits for writes and responses counted from the signal. A durable request that ended later was therefore refused as `unknown`,
and its last step was not awaited. That second now follows the last durable work, within `drain_timeout`.

**Tests.** The three in `crates/pavane-runtime/tests/cluster/drain.rs`. Before the fix, the first counted 433,076 events for 433,264 stored steps.

**Cost.** The stop of an embedded node can take one more sync.
