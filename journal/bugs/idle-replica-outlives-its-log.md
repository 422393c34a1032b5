# An idle replica kept running after its log was deleted

**Found by** a model that wrote none of the code.

**How it showed.** The replica reported that it was voting until its next append, so an operator could count on a disk that was gone.

**Cause.** The maintenance thread found the deletion within a second, but only an append read its result.

**Fix.** Each turn of the event loop polls for that failure. This also covers a failed update of the manifest.

**Test.** `idle_replica_exits_when_its_segments_are_deleted`.

**Cost.** One uncontended lock in each turn.
