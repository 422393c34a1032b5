# A node with the only copy lost data that it had in memory

**Found by** a model that wrote none of the code, testing the known issues.

**How it showed.** A shard with one replica found a flipped bit, served from memory, exited with 0 after SIGTERM, and never started again. In a group of three, the checkpoint that replaces an entry
without an intact copy was so slow that an emptied replica did not rejoin within a minute.

**Cause.** Such a node recovers from its whole retained log, and nothing moved that log's start past the damage. The replicated role's checkpoint advanced by one chunk for each timeout of a repair,
and the entries retained for the global log kept the damaged segment anyway.

**Fix.** A forced checkpoint continues with each commit until it is whole. When the background verification finds damage in a log without metadata files, the node begins a new segment, forces a checkpoint of each role,
retains no earlier entry, and deletes the earlier segments. A follower asks its leader for that checkpoint in its report. A stop waits for all this, and exits with 1 if damaged records remain.

**Tests.** `only_copy_is_rewritten_from_memory_before_a_stop` and `emptied_replica_rejoins_an_idle_group_whose_entry_has_no_intact_copy` in `crates/metastore-cli/tests/cluster/damaged_logs.rs`.
In both, `pavane cluster restart` exited with 2 before.

**Wrong guesses.** The first version retained the entries from the first one in the new segment. A log also keeps the entry before its first, with its payload, and that kept the damaged segment.
The second let the process exit once the deletion was queued, and in one run of two the manifest still listed that segment. The stop now waits for the manifest.

**Cost.** One write of the state. The global log on that node's disk ends at the damage's discovery, so only its part in memory remains readable.

## Damage that the verification had not reached, and spilled payloads

**How it showed.** A stop within the pause between two verifications exited with 0, and the node never started again. A spilled payload retained the damaged segment, so no checkpoint could replace it.

**Fix.** A stop verifies the whole log without pauses, and waits for the rewrite if it finds damage. Once a checkpoint follows the damage, the manifest names it. A recovery that fails
tries again from that checkpoint, and then accepts any damage before it, since only the payloads there are needed, and each is verified when it is read.

| Rejected | Reason |
|---|---|
| Write the retained payloads again | One record would hold all of them, in memory |
| Skip damaged records without the manifest | A role whose only records are in the gap would start as a new one |
| A metadata file with the payloads | It is a second copy on the same disk, at twice the space and writes. A second replica gives more for that |

**Tests.** `stop_finds_damage_to_the_only_copy_before_the_background_verification`, `only_copy_keeps_a_spilled_payload_from_before_its_damage` and `damaged_prefix_is_skipped_wherever_the_damage_is`.

**Cost.** Each stop of such a node reads its log once, for at most `drain_timeout`, or 2 s if less is left. A larger log is verified only in part, with a warning.

**What no fix can cover.** If the node is killed before it finds damage to a record that it needs, or a damaged payload is not in memory, no copy exists.
