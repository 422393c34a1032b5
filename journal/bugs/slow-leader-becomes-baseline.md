# A replica that was elected while slow, or slowed gradually, kept leading

With a delay of 12 ms each way at its machine, the p50 of a put was 125 ms instead of 11 to 32, and `status` reported nothing.

**Cause.** A leader had to be slower than its own baseline, which it learned in the first 2 s of its term and then followed.

**Fix.** The baseline is gone. [The metrics](../slow-machines.md) now exclude the effects of the leader's own load, for which it existed.

**Tests.** `replica_that_is_slow_from_its_election_transfers_and_reports_the_evidence` and `leader_that_slows_down_gradually_transfers` in
`protocols/replicated-log/tests/simulation/transfer.rs`. They replace `slowness_that_begins_with_the_leaders_load_causes_no_transfer`, which required this bug
for a constant delay or loss; `queues_behind_the_leaders_own_load_cause_no_transfer` keeps its purpose.
