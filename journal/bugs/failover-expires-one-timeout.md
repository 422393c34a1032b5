# A failover expired one timeout in the checker, and all that await the leader on a cluster

**Found by** a model that wrote none of the code, comparing the checker with clusters.

**How it showed.** Two concurrent calls to a replicated role had timeouts of an hour. One failover expired both on a cluster, and the scenario was `passed, safety only`.

**Cause.** The effect of a failover was a shared budget of one timeout. Likewise, any number of elections shared one retransmission of durable messages.

**Fix.** A new leader sends a notice to each node that can address its group. The notice uses the node's own test of which frames await the group, and their timeouts then spend no budget.
It also repeats the unacknowledged durable messages to that group. An explicit `limit_timeouts`, `limit_timeouts_in` or `allow_duplicates` still bounds those effects.
The notices have a search of their own, after the one with the budget. A trace records which one found it.

| Option | Result, on the store's quick suite |
|---|---|
| Notices beside the budget, in one search | Built first. It is the product of both: `old-shard` grew from 818,368 to 5,982,256 states, `move-with-failover` from 45,023 to 1,020,268, and `snapshot-after-restart` from 600,359 to over 11 million, unfinished |
| Notices instead of the budget | Rejected: the budget also covers a timeout without a failover, which existing scenarios explore |
| A larger constant | Rejected: any constant is too low for some workload |
| Two searches | Chosen. In sum, `old-shard` has 1,479,059 states, `move-with-failover` 56,890, and `snapshot-after-restart` 3,555,546 |

A checked gather keeps awaiting a group that has replied, because storing a reply must commute with the notice. A notice may also arrive after requests to the new leader. Both only add timeouts.

**Tests.** `parity/failover.rs` and `parity/leader_changes.rs` in pavane-checker, and `one_failover_expires_the_same_timeouts` in pavane-conformance's `tests/effects.rs`.
Before the fix, `a_leader_change_expires_every_timeout_that_awaits_it` failed with `passed, safety only, compositional (0.1 s, 2 nodes, 1 client, 5 states)`.

**Cost.** A second search for each scenario that allows a change of leader, has a client of that group, and sets no `limit_timeouts`.
