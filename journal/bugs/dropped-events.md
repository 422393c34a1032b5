# An embedding application lost events without an error

**Found by** a model that wrote none of the code, by reading the runtime.

**How it showed.** A leader that stepped down dropped the events that waited for a commit, although its successor may commit their steps.
`EmbeddedNode::stop` consumed the node, so nothing could receive the events of its drain.

**Cause.** Only the overflow of the channel was reported as `Lagged`.

**Fix.** A role that stops emits `DroppedEvents` with their number, which `receive_event` returns as `Lagged`. `request_stop` begins the stop and
keeps the receiver. Delivering the events anyway was rejected, since their steps may never be committed.

**Siblings.** The requests of those steps were already refused as `unknown`. A crash ends the application with the node.

**Test.** `a_leader_that_steps_down_reports_its_uncommitted_events` in `crates/pavane/tests/storage/large_records.rs`, which failed before the fix.

**Cost.** An application that treats `Lagged` as fatal now also ends at such a change of leader.
