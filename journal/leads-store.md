# Suspected wrong answers of the store

Models that wrote none of the code suspected these, by reading or from one observation. The tests are in the store's simulation, and each test of a
confirmed lead failed before its fix.

## A relay's round numbers repeated after a restart: confirmed

`Relay::record_answer` took a shard's answer to the previous process for that of a new round, and confirmed renewals that no shard had seen.
The holder then did not repeat them elsewhere. A holder's cycle numbers had the same fault, and also began again whenever it held no lease. Both now
count from the boot nonce. The numbers of pings repeat too, but a late answer to one only shows that messages arrive, which is true.

Tests: the first two of `late_messages`, and the scenario `restarted-relay`, which catches `round-numbers-repeat`.

## A transaction ran for 49 s, beyond what `outcome_retention` assumed: confirmed

No time bounds a gateway's attempts, since it can be paused. An attempt after the retention never applies twice. But it was refused as `expired`, although
the gateway's own first attempt had committed, so a client that had sent the request once was told that it had no effect. A gateway now answers
`unknown` if one of its attempts may have committed. A longer retention or a deadline would only have made this rarer.

Tests: `a_request_whose_own_attempt_has_committed_is_not_refused_as_expired`, and the scenario `outcome-dropped-during-request`, which catches `own-commit-refused-as-expired`.

## A delayed `Grant` cancels `claim_timer`: refuted

A shard would stay in an ended session if it took the grant of one recovery after its claim had reached the next. `open_session` has one instance at a time,
so the later claim is sent only after the earlier receive has timed out, and a late grant is discarded. Until a claim arrives, the sequencer repeats `end_sessions`.

The scenario `late-grant` passes, and catches `concurrent-claims`, which allows a second instance.

## The rebuild of the filter of evicted clients: refuted

A pass writes the exact floors, then the filter, then the shared floors, and a client moves only in that direction. No test had reached the filter,
because it begins at 4 million clients. The limit is now 4,096 in the crate's own tests, and `a_rebuild_during_evictions_gets_the_same_filter_of_clients`
in shard-store compares the rebuilt state byte for byte, with evictions between the chunks. It passed without a change.

## A lost `pass_policy` ends a lease's handoffs: confirmed in another form

The message is repeated, and its sender keeps the policy until it is acknowledged. But if the policy went round the ring and returned before that
acknowledgement, without its grant, the sender removed it too, and no node was responsible. A node now removes a policy only if it has not received it since it sent it.

Tests: `a_policy_that_returns_before_its_acknowledgement_is_kept`, and the scenario `returning-policy`, which catches `returned-policy-removed`.

## `global_log_first_position` showed only the log in memory: confirmed

The gauge was 259 while `read_log` began at 1. It now has the value that `read_log` reports. The test is `the_gauge_of_the_first_position_includes_the_log_on_disk` in archive.rs.

## 1,507 leases were not acquired within 120 s: not reproduced

It was seen once, and no data was kept. [An abandoned transfer](bugs/transfer-abandoned-in-outage.md), [an acquisition that preceded a release](bugs/reassignment-misses-moving-lease.md)
and [a late release](bugs/late-duplicate-releases-leases.md) each have that symptom, and are fixed. Which of them it was is unknown.

## Three leases did not expire after a cold restart: not reproduced

It was seen once, on a mutant of the log ([contention.md](contention.md#the-leases-that-did-not-expire)). A second reading of the timers, the waits for locks
and the abort floor found no cause, and no new run was made. A restored part below the abort floor, which was the one suspect, is aborted by `abort_parts_below_floor` at each start.

## Failed commits and expired leases on the fleet: not reproduced

On 0.4.0, 1,476 commits failed under faults of minorities, and 3,589 of 10,000 leases expired after a cold restart. At `c293e3e`, with 300,000 keys, one run of the reference
workload under such faults failed no commit, and three cold restarts lost no lease. Neither cause is known. The gateways had logged [dropped messages](bugs/gateway-sheds-peers-at-frame-limit.md) before those expiries.

## A power loss during a backup: read, not tried

`backup` syncs each copy before it writes `backup.json`, and `restore` refuses a backup without that file. The command writes nothing to the nodes' directories, so for them it is an ordinary crash.

Reading it showed [one bug](bugs/backup-keeps-unsynced-entry.md).

## Observations that were not repeated

None showed lost data or a wrong answer. Each has related fixes, but its own run was not made again.

| Observation on 0.4.0 | Related fix |
|---|---|
| `large-values.toml` took over 44 GiB on the fleet | [A bound on unordered commits](bugs/unordered-puts-exhaust-memory.md) |
| `hot-key.toml` did not regain its rate after a sequencer outage of 12 s | [Bounded steps after an outage](bugs/sequencer-outage-livelocks-shards.md) |
| Overlapping faults of majorities left 18 and 20 s without a wide commit | [Fewer recoveries](bugs/failover-counts-as-recovery.md) |
