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
| `restore_entries` | 16,384 elements, or [indices and a share of the turn](bugs/snapshot-reads-scan-undo-queue.md). One such read can still decode 32 MiB |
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
| 256 MiB of parameters | Commits 8/9. Reads and lease requests, which were not counted, a quarter of what is free | 2 MiB for large requests |
| `frame_limit` | 8/9 of `instance_limit`. Further retries wait in their batch's frame | The same |
| Transfers, renewals and `get_lease` | 8/9 of a quarter, a sixth and a twelfth of `instance_limit` | The same |
| The frames of storage nodes' transfers | Any | None |
| `page_limit` | 8/9 | An eighth |
| The queues of paced queries | A waiting query holds nothing | The same |

Until the probes know, a flood of requests on two shards fills the shares of both. A request that avoids one full shard may then use [a reserve](bugs/stopped-shard-exceeds-its-share.md).

## Test

`stopped_shard_floods` in the store's simulation stops one shard, and sends each kind of request until it is refused, with the documented sizes and a 256th of the limits on counts.
The other shards must fail no commit and lose no lease. Small commits, small reads, lease requests and acquisitions each exceeded `frame_limit` before these changes, and large reads were never refused.

## Scenarios

The checker has no clock, and lets any request end as `unknown`. So most of these scenarios leave requests waiting in their setup, by excluding `create_cut`, and
then bound some state or expect one that the fix makes reachable.

| Fix | Scenario | Mutations |
|---|---|---|
| [Parts in bounded steps](bugs/sequencer-outage-livelocks-shards.md) | `split-slice`, `full-shard` | Three, listed there |
| [Lease timers in bounded steps](bugs/many-leases-election-loop.md) | `split-watch` | `all-timers-in-one-step`, `later-timers-not-started` |
| Renewals in bounded steps | `split-stale-renewal` | `earlier-stale-leases-forgotten` |
| [Heavy attempts](bugs/large-transactions-election-loop.md) | `heavy-commits` | `unlimited-heavy-attempts` |
| The bytes of waiters | `no-waiting-capacity` | `unbounded-waiters` |
| [Large values](bugs/single-key-reads-exhaust-shard.md) and [pages](bugs/log-readers-exhaust-memory.md) | `limited-reads`, `limited-scan` | `unlimited-reads`, `unlimited-pages` |
| [Unapplied slices](bugs/gateway-panics-on-unapplied-slice.md) | `log-read-after-split-slices` | `page-from-unapplied-slices` |
| [The pages of a stalled shard](bugs/dead-shard-fills-gateway-limits.md) | `scans-at-stalled-shard` | `unbounded-stalled-pages` |
| [The share of a healthy shard](bugs/stopped-shard-exceeds-its-share.md) | `full-shares` | `transactions-take-whole-share` |
| [Its retries](bugs/stopped-shard-blocks-other-retries.md) | `retry-without-sequencer` | `retry-waits-for-stalled-group` |
| [No locks for a stalled shard](bugs/dead-shard-starves-other-transactions.md) | `transaction-at-stalled-shard` | `attempt-at-stalled-shard` |
| [Reads without the sequencer](bugs/reads-without-sequencer.md) | `read-beside-unordered-deletion` | `absent-keys-wait-for-any-deletion` |
| [Pings](bugs/cut-off-gateway-holds-lease-requests.md) | `lease-read-without-contact` | `no-pings-for-lease-requests` |
| [Shed renewals](bugs/renewals-shed-in-disk-stall.md) | `renewal-at-shedding-shard` | `renewal-is-shed` |
| [Refused renewals](bugs/refused-renewal-extends-lease.md) | `unanswered-renewal` | `renewal-refused-without-effect` |
| [Reservations of locks](bugs/one-shard-commit-gives-up-at-once.md) | `commit-behind-reservation` | `commit-dies-at-reservation` |
| [Slow votes](bugs/slow-majority-stops-transactions.md) | `retry-of-expired-transaction` | `retry-expires-as-early` |
| [Narrow writes](bugs/narrow-write-starved-by-wide-transactions.md) | `excused-attempts` | `no-excused-attempts` |
| [Abandoned transfers](bugs/transfer-abandoned-in-outage.md) | `slow-acquisition`, `expired-acquisition` | `transfer-abandoned`, `expired-transfer-not-read` |

These have only their tests:

| Fixes | Why no scenario expresses them |
|---|---|
| [The pauses after failovers](bugs/failovers-exhaust-retries.md), [the attempts on dead connections](bugs/dead-idle-connections.md), the longer fetch of a cut, [postponed acquisitions](bugs/acquisition-starved.md), [new terms for a moving lease](bugs/reassignment-misses-moving-lease.md) | They change only when something happens, and the checker fires timers in every order |
| [`find_blocker`](bugs/large-commits-stall-shard-leader.md), [`restore_entries`](bugs/snapshot-reads-scan-undo-queue.md), `cancel_vote` | They change the work of a step, and not its result |
| The shares of 512 and 16,384 requests and those in bytes; 16,384 slices in an answer; 8,192 deletions | The limits are constants, and a search cannot hold that much. A parameter that only a scenario sets would be code for the checker alone |
| The windows of admission, and [unread connections](bugs/large-puts-block-connection.md) | They are in the server, which the checker does not run |
