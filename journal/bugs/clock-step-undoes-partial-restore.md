# Partial and mixed restores were undone silently

**Found by** two models that wrote none of the code, testing the log and backups. The developers knew of the third case.

**How it showed.**

1. After one start with a clock 8 hours ahead, a restore that omitted a machine served that machine's data.
2. A replica that was restored beside a running majority rejoined it. Its group then refused the next cold start. `accept-loss` on one machine did the same.
3. An older backup on two machines and a newer one on the third served the newer one.

**Cause.** A partial restore was recognized by comparing the time of the restore with the candidate's term, and only in `recover`.

**Fix.** A replica stores the time of its last restore in its log, which the next restore rolls back, with a stage.

| Stage | From | Effect |
|---|---|---|
| `Restored` | A start with a later restore | It follows no leader. A recovery fails if another replica has entries and is in `Ended` |
| `Voted` | Its vote in `recover` | None. A repeated attempt must accept both of the other stages beside it |
| `Ended` | Its next append | |

In the backups of one instant, a majority has each committed entry. A recovery therefore also fails if half of the replicas are restored, have complete
logs, and lack the candidate's last provably committed entry. An id for the backups of one pause was rejected: the machines run `backup` separately, and
with the cluster down nothing could agree on one.

An older backup on a minority, or one that is a single entry older, needed [a further fix](mixed-backups.md).
A log of 0.4.0 has no stage, so its first restore is still recognized by its term.

**Tests.** `partial_restore_is_refused_whatever_the_terms`, `restored_replica_refuses_a_leader_that_was_not_restored`,
`acceptance_beside_a_leader_blocks_no_later_recovery` and `newer_backup_on_a_minority_is_refused` fail without the fix.
`restore_survives_a_crash_of_the_group_at_any_time` guards the stages. The scenarios `partial-restore-3` and `mixed-backups-3` have three mutations.

**Cost.** One durable field.
