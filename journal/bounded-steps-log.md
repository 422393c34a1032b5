# The loops in a step of the log

A long step delays heartbeats, and so deposes a leader. This list is from reading every loop in `protocols/replicated-log` and in the runtime's storage. Nothing was timed for it.

| Loop | Its length follows | Bound |
|---|---|---|
| `read_chunk` | A follower's lag | `chunk_entry_count` reads, 16 on a slow disk; `chunk_bytes` |
| `store_chunks`, the series | The same | `catch_up_buffer_bytes` or `chunk_bytes`, and one chunk. It reads no disk |
| `store_chunks`, the backlog; `push_append` | The leader's rate | `catch_up_buffer_bytes`. An entry counts at least 64 bytes |
| `merge_entries` | The entries of a message | One in an append; those of a chunk |
| `apply_entry_bytes` | The unapplied entries | 1,024 reads; `apply_bytes`, or four times an append |
| `schedule_full_batch` | The same | 32 entries |
| `supply_entries` | A client's read of old entries | 256 KiB, without a blocking read |
| `dropped_term_ends`, `epoch_starts` | Elections and recoveries | 4,096 and 1,024 elements |
| `find_proven_commit` | Consecutive terms with one entry each | None but the log's length. It reads metadata in memory, and runs for each entry that a joining replica stores |
| `list_retained_term_ends`, `find_common_position` | The terms in the retained log | The same, with one binary search for each term |
| `drop_entries`, `reset_log`, `truncate` | The entries between two checkpoints | The same. They free metadata |
| `verify_checkpoint` | The size of a checkpoint | None. It runs once, after `restore` or `accept-loss`, while the group has no leader, and keeps its result |
| The reports of `health.rs`, generations, announcements | The group's size | The topology |
| `Storage::poll_completion` | A record that is synced inline | `max_inline_bytes`; never after a sync of over 20 ms |
| `LogDisk::read` | One entry | The size of an entry. A skipped segment adds a binary search |
| `LogDisk::poll_read` | The same | It runs in another thread |
| `recover_node`, `find_log_end` | The size of the log | None. They run before the node starts |

The loops over terms have no constant bound. A term with an entry needs a successful election, so an hour of continuous elections adds about 10,000 elements.
