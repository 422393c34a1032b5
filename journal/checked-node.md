# Closing the gap between the checked and the production node

## Problem

Small programs got "passed, complete" and then violated their property on a cluster. The reductions were
right; the model was not. The core had 14 `is_checked()` branches, and several faults had budgets of 0
although an allowed fault, or no fault at all, causes them. `crates/pavane-checker/tests/parity` has 13
such programs, all of which passed the check before this change.

## Decisions

**Flow control and the collector run as they ship.** Windows, lineages, tombstones and sweeps are now
part of the encoded state whenever the node has channels. Rejected, by reasoning:

| Option | Defect |
|---|---|
| Abandon any passive durable frame under a budget | False violations: the collector never ends a frame whose message is only late |
| A step with a global guard, "no root reaches this frame" | Every reduction assumes that a node's actions depend only on its own state |
| Channels in every scenario | Each acknowledgement and probe is a message to order |

So the channel-free network remains as a reduction, with two tests after the search: a count of
messages against `mailbox_limit`, and 256 random schedules that look for an unreachable initiator. The
second is a sample, so the report prints `collections <= 0` when it finds none. A program that exceeds
the default `mailbox_limit` ends as incomplete, not as a violation: 1,024 buffered messages cannot be searched.

A paused sender retransmits for ever, which would hide its deadlock. One *persistent* copy stands for all
those retransmissions, and is deliverable once the receiver would acknowledge it.

**A crash allows two losses of any volatile messages.** Losing exactly the messages of the crashed node
needs the sender's state at the receiver, which is a global guard again. Any connection can break, so the
wider rule reports nothing impossible.

**The deposed leader lives inside its successor's state.** No engine changed. A second node for it would
have changed the members of the role. Gather replies to such a node are no longer delayed, because either
leader can take them.

**Durations are sampled, not opaque.** An opaque type would have been exact, but breaks each helper function
that returns a `Duration`. A step that reads one runs with three values, and equal outcomes merge.
A first version also listed the actions under each sample, and so lost the action whose `is_batch_due`
was false. Actions are listed under the first sample only.

**`BootNonce` has equality only**, contains its member, and scrambles its number so that the encoded
bytes fall and then rise. The store's transaction ids keep a 64-bit form of it, for their stored format.

## What it found

No property of a shipped protocol or example failed. The log's leader compares `get_sync_delay` with
`quorum_timeout` to postpone its step-down, a branch that no search had reached. Five of the checker's own
tests assumed that no receive is abandoned: two registers lose their order, and a lock leaks.

## Cost

Single runs on a 32-core machine under heavy other load, so only the state counts are comparable.

| Scenario | Before | With the new defaults | Shipped as |
|---|---|---|---|
| metastore `scan` | 6,258 | 2,096,311 | No failover |
| metastore `delayed-attempt` | 1,648 | 3,967,190 | No failover |
| metastore `storage-handoff` | 12,980 | 3,581,450 | No failover |
| metastore `whole-store` | 108,071 | Not run to the end | No timeout: 135,405 |
| lease `race-6` | 551,865 | 4,756,796 | The defaults |
| two-phase-commit `retried-put` | | Over 16 million with lost responses | No losses |
| log `step-down-3` | 120 | Not finished in 65 CPU seconds: up to 10 timeouts before a step-down | 2 timeouts: 120 |

The first three rows passed with a failover, before lost client requests were added. The default abandonment
changed no count that was compared, since those protocols give their receives timeouts.

## Hints, gauges and recovery ids

An independent model read the later additions to the node, and found these false passes.

| Cause | Change |
|---|---|
| All flags of a step had one value, so `is_stopping() != is_disconnected(m)` never held. Rank 1 of 3 never occurred, since 3/7 of 2 is 0 | Flags and ranks vary independently. Durations still vary together, because a probe of the log reads three; that is a printed bound |
| A panic in `list_gauges` ends a node, and the checker never called it | It runs in every state |
| `poll_payload` was never `Pending` | It is such a flag |
| Reads of archived entries never ran | A printed bound |
| `Recovery::id` was a `u64` with one order | `RecoveryId` has equality only |

The log's `Epoch` derived its order from that id, which hid a bug. An admission told a replica the epoch but not its term. If the
others then restarted from old disks, they could recover in the same or a lower term with that replica's vote, and it kept the old
epoch. As a later leader it would have repeated a recovery id. This schedule is from reading; the checker shows only its first
half, an epoch above the replica's term. A replica now adopts the term with the epoch.
The join of votes also took the greater of two session ids of one shard, and now names neither.
The first mutation for this survived `rejoin-3`, because a joiner needs an entry of its own term, and so a second epoch.
`rejoin-after-recovery-3` has one, and also showed that a join of admissions by their entry alone is not commutative.
