# The store's loops and limits

A long step delays a leader's heartbeats, and a limit that one stopped shard can fill stops the others. These lists come from reading metastore, sequencer,
two-phase-commit and lease.

## Loops whose length a client or a fault controls

| Loop | Bound in one step |
|---|---|
| The keys of one commit, read or assignment | 20,000; heavy attempts share `step_weight_limit` in each turn |
| A batch, its replies and its retries | 64 operations |
| A page of a scan or of the log; its merge | 1 and 4 MiB; 64 KiB |
| Restoring, deciding and aborting parts; restoring unordered entries | `step_weight_limit` |
| Dropping ordered deletions | 8,192 |
| `find_blocker` | Each holder and reservation once. It used to visit them for each repetition of a key |
| The waiters that one release wakes; `notify_awaited_keys` | 64 MiB of waiters, with 64 bytes for each key |
| `restore_entries` | 16,384 elements, or [indices and a share of the turn](bug-snapshot-reads-scan-undo-queue.md). One such read can still decode 32 MiB |
| `expire_elements`; `copy_early_commits` | 32 MiB; an eighth of `min_retained_bytes` |
| `cancel_vote` | 1,024 votes. Without a session it used to search all |
| `refuse_votes`, `evict_votes` | `partial_vote_limit` |
| A cut and its notices | The messages of one turn |
| The slices of a pull or a grant | 16,384 slices and decisions |
| Starting the timers of stored leases; the renewals of one message | `step_weight_limit` |
| Expired leases, parts and rotations | 256 in each round of the runtime |

These remain linear: the ids of the prepared parts at a start; `restart_timers` after a shard has refused to serve; the search of the outcomes at the
first start on older data; and a storage node's scans of its own leases.

Waiters had no bound, because `backlog_bytes` counts a message only until its round commits. An attempt beyond the limit now drops its keys and values, and
times out after `wait_timeout`. `a_shard_holds_a_bounded_number_of_bytes_for_the_commits_that_wait_for_a_lock` found 100 MiB waiting before that.

## The limits of a gateway

| Limit | Share of one shard | Once it is stalled |
|---|---|---|
| `request_limit`, for commits and for reads | 8/9 | 512 |
| 256 MiB of parameters | Commits 8/9. Reads and lease requests, which were not counted, a quarter of what is free | The same |
| `frame_limit` | 8/9 of `instance_limit`. Further retries wait in their batch's frame | The same |
| Transfers, renewals and `get_lease` | 8/9 of a quarter, a sixth and a twelfth of `instance_limit` | The same |
| The frames of storage nodes' transfers | Any | None |
| `page_limit` | Any | An eighth |
| The queues of paced queries | A waiting query holds nothing | The same |

Until the probes know, a flood of requests on two shards fills the shares of both. A request that avoids one full shard may then use [a reserve](bug-stopped-shard-exceeds-its-share.md).

Not shared: `page_limit` in the seconds before a shard counts as stalled.

## Test

`stopped_shard_floods` in the store's simulation stops one shard, and sends each kind of request until it is refused, with the documented sizes and a 256th of the limits on counts.
The other shards must fail no commit and lose no lease. Small commits, small reads, lease requests and acquisitions each exceeded `frame_limit` before these changes, and large reads were never refused.
