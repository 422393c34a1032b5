# Different states of a continuation counted as a cycle

**Found by** a model that wrote none of the code, comparing the checker with clusters.

**How it showed.** A queue of ten equal messages that drains, and a bounded loop whose counter is named `loop_index` or has a redacting `Debug`, were reported as deadlocks.

**Cause.** The hash of a state removed equal messages, and compared `Debug` texts, from which it deleted words by their names. It also omitted mailboxes, unacknowledged messages, held outputs,
deferred requests, permits, and the deposed and replaced processes of a node.

**Fix.** It hashes the encodings of all of those, and the multiset of messages. A generated method encodes a frame without the addresses of its names, and lists its loop indices.
Frames and messages are grouped by instance and by frame, and the loop indices of an instance count by their order, so that new ids and iterations hide no cycle.

Accepting a cycle whenever no count has fallen was rejected: a growing queue would count as one.
The hash still omits the sequence numbers of channels, the offsets of storage and the archived entries of a variant, which never repeat.

**Tests.** `parity/cycles.rs`. Its two first tests failed with `VIOLATION ... no progress`.

**Cost.** A run in which undeliverable messages accumulate repeats only once their reclamation has begun, and is `incomplete` if the step limit comes first.
