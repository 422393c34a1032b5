# A node that restarted after a drain started durable instances again

**Found by** a model that read the code of [the drain](drain-misses-instances.md).

**How it showed.** By the code, a node that crashed before its machine's `down` ran its timers and `on start` procedures again. The next build then refused their instances.

**Cause.** The seal was only in memory.

**Fix.** A sealed node stores the seal's period and its build id in `drain.json`. That build does not start in that period. The end of the seal, a graceful stop and `down` delete the file.

Starting sealed was rejected: the `on start` procedures of an unreplicated role precede all its steps, so the role could not run either way.

**Not covered.** A node that was down during the whole drain, and one that the operator stops gracefully and starts again.

**Cost.** One sync every 5 s of a seal. If the command dies, a node that crashes cannot start for up to 15 s. Protocols without durable procedures store nothing.

**Test.** `node_that_crashes_after_a_drain_does_not_start_before_its_stop`. Without the refusal, it waits for an exit that never comes.
