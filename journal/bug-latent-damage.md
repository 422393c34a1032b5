# One damaged bit on each of two replicas stopped a shard

**Found by** a model that wrote none of the code, testing the operator's tools.

**How it showed.** One bit flipped in an old segment of each of two replicas. A client read the global log. The leader found its damage and set
its log aside, its successor did the same, and the shard reported lost data, although every record was intact on two replicas.

**Cause.** A replica discarded its log as soon as it found damage, whatever the state of the others.

**Fix.** After it has found damage, a replica asks the others whether their logs are complete. Unless those are a majority, it starts from its
checkpoint as before, with the last rank, and keeps its vote. The intact replica then leads and supplies the first one. The second repeats the
question twice a second, and then repairs itself. A replica does not answer while it asks, so two never count on each other.

| Option | Result |
|---|---|
| Verify the whole log at each start, or in the background | Insufficient: the first replica's catch-up still reads the second one's damage |
| Drop only the damaged prefix | Rejected: entries before the node's checkpoint may be needed to rebuild the role, and only the log knows which |
| Defer the repair | Chosen |

The first version gave it only the next rank, and the test failed in CI. A process that has just started is a candidate at once, while the
others wait about a second between two recoveries. So the damaged replica won 20 times, read its damage for the empty one each time, and
then gave up its log. Its rank now delays it by 2 s.

**What remains.** Damage that every start reads, which is all damage in a log below 32 MiB, cannot be deferred. Neither can damage that is found 20
times in succession. On a majority, that is a refusal with the files kept, as the manual promises. Nothing finds damage that nobody reads.

**Test.** `replicas_repair_old_damage_one_at_a_time_and_more_than_once` in `crates/metastore-cli/tests/cluster/damaged_logs.rs`.

**Cost.** The group is without a leader for one recovery each time that the damaged replica leads and reads its damage.
