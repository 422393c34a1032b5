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

**Damage that every start reads**, which is all damage in a log below 32 MiB, cannot be deferred. Two replicas then set their logs aside, and the third was refused
because it might lack a commit. A replica now first replays the intact batches. Each record that changes the log also holds its last position, so those after the damage
show where the log ended, if they reach the offset in `markers/`. For a candidate with that entry, the replica votes as if it still had its log. Repairing the damaged
record from a peer was rejected: the write-ahead logs of two replicas batch their entries differently, and hold their own terms.

That end was first kept only in memory, because a later copy of the directory would vouch with an old one. A second restart before the recovery then stopped the shard.
It is now in `lost-log.json`, with a hash of the progress record in `markers/`. That record is replaced before the replica acknowledges anything again, on any directory, so an old end no longer matches.

A group of two never had a majority of other replicas, so it deferred each repair 20 times, and never replaced an unreadable log. Both of its replicas have every commit, so one suffices.

**What remains.** These cases are still refusals, with the files kept. `accept-loss` continues from the intact replica.

| Case | Reason |
|---|---|
| The intact replica lacks an entry that is damaged on all others | No copy of it exists, so no fix is possible |
| It lacks another entry, or all replicas are damaged | No entry is copied out of a damaged log. That is possible, and was not built: the damaged record may hold a truncation, so the entries before it prove nothing, and catch-up would need sources with gaps |
| The damage is in the last record that changed the log, or in the manifest or the start of the checkpoint; or 0.4.0 wrote the log | Nothing proves the end |

Nothing finds damage that nobody reads.

**Tests.** `crates/metastore-cli/tests/cluster/damaged_logs.rs`, `intact_records_omit_exactly_the_damaged_batches`, and the scenario `damaged-majority-3` with its mutation.
`majority_with_damaged_logs_supplies_the_commit_that_the_intact_replica_missed` is expected to fail.

**Cost.** The group is without a leader for one recovery each time that the damaged replica leads and reads its damage. Each record of a replica has about 30 more bytes.

[Entry repair](../entry-repair.md) has since replaced this fix.
