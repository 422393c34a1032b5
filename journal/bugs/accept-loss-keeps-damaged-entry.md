# `accept-loss` did not discard an entry that was damaged on all replicas

**Found by** a model that wrote none of the code, testing the operator's tools on real processes.

**How it showed.** After `down`, `accept-loss` and `up`, all three replicas voted, none could lead, and each recommended `accept-loss` again.

**Cause.** The replay had found the damage, but the replica takes that report on a timer, and `recover` could fire first. Its admissions ended the acceptance, which the truncation needs.

**Fix.** After an acceptance, a candidate begins no recovery while it has an unread report of damage.

**What remains.** Damage that only a later read finds can need a second `accept-loss`.

**Test.** `acceptance_discards_a_damaged_commit_although_the_recovery_starts_at_once` in the log's simulation. No scenario has a mutation for it, since the checker's damage arises when it is reported.
