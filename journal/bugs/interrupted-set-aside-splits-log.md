# A kill split a log between `diverged-N/` and `corrupt-N/`

**Found by** a model that wrote none of the code, sweeping kills and I/O errors over the return of a diverged replica.

**How it showed.** A replica was killed while it renamed its files into `diverged-1/`. Its next start took the other segments for a corrupt log, and moved them to `corrupt-1/`. It still reported that `diverged-1/` had the entries. After the reported remedy, the shard served empty.
After an uninterrupted move, that remedy left an empty `diverged-1/`, which the node reported again, so `up` failed.

**Cause.** The move is one rename for each file, and no start completed it. That was meant for corrupt logs, for which half a log is corruption again. It split those too, although their intact entries are now salvaged.

**Fix.** The files go to `diverged.partial/`, `corrupt.partial/` or `outdated.partial/`, which gets its number last. Whoever locks the directory next completes a move that has renamed a file. It drops one that has not, since an operator may meanwhile have selected the whole log with `accept-loss`.
An empty `diverged-N/` is no longer reported.

**Test.** `interrupted_move_of_the_files_is_completed_by_the_next_lock` in `pavane-wal`. `absent_disk_keeps_its_log_until_the_group_serves_and_can_then_be_selected` in `damaged_logs.rs` had deleted the empty directory, and now follows the remedy literally.

**Cost.** One more rename and sync for each move, and three lookups at each start.
