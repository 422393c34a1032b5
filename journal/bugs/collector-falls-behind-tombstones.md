# The collector fell behind its tombstones

**Found by** a model that wrote none of the code, testing the projection.

**Symptom.** At up to 20,000 durable instances a second, each with a call inside a `within`, the frames grew past 730,000 and the
group lost its leader every few seconds.

**Cause.** Every such instance left a tombstone, interrupted or not. A sweep took 4,096 of them and scanned all entries several
times, so the cost was quadratic.

**Fix.** A region leaves a tombstone only if it was interrupted. A sweep takes a sixteenth of the entries if that is more than
4,096, its reports skip tombstones, and it indexes only the callers that its suspects need. Splitting a scan across turns was
rejected: a report must describe one instant.

**Siblings.** A restored frame, and a member of a group whose procedure has a `return;`, still leave a tombstone in any case. A
sweep's turn still grows with the number of entries.

**Tests.** `only_an_interrupted_region_leaves_a_tombstone`. The random programs check that senders to an interrupted frame never
stay paused.

**Cost.** A probe can hold more targets.
