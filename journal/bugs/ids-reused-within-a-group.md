# Ids that are reused on another shard of the same group are refused

Found by a model that wrote none of the code, checking the manual's promises. The bug is open.

## Symptom and cause

Other content under used ids is promised to run as a new request if its home shard differs. It is refused as `invalid` if both shards are in one group, or if a move has copied the first outcome there.
The request has no effect, and never gets the first one's outcome. A group has one queue of outcomes, and an outcome does not name its home.

## Why it is open

A stored outcome has its ids, a hash of the content, a position and a version. Once the log entry is trimmed, or for a conflict, a first request on the same shard and one on another leave the same data, so no fix covers stored outcomes.

| Option for new outcomes, none of which was built | Defect |
|---|---|
| The shard in the hash of the client id | A change of `shards_per_group` would make a retry apply again |
| Bits of the content hash for the home key's hash | Of its 48 bits too few would remain, so other content could get the first outcome |
| A further field | It takes 48 instead of 40 bytes for each outcome, and changes the log's records, their packing, the checkpoints and the undo records |

The test is `retries::ids_that_are_reused_on_another_shard_of_the_group_run_as_a_new_request` in the store's simulation.
