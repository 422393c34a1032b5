# A scenario passed on sampled variants

**Found by** a model, reading the code.

**How it showed.** A variant with over 10,000 transitions got at most eight random schedules, and the result was `passed, complete`. An assertion that two drawn durations are equal passed
behind one of 2,000 choices. A continuation gives each node the rank of its index, so under symmetry it judged one assignment of ranks, and missed a deadlock at the others.

**Cause.** The budget of the variants decided whether they ran, and the verdict did not depend on that.

**Fix.** The reads of the code decide which variants a pass needs, at any size. If one does not finish within a million states, and 100 for each of the main search, the result is incomplete.

| The code reads | A pass needs |
|---|---|
| Two durations in one step, or archived entries | One variant, which keeps the symmetry and so has about the size of the main search |
| A member's name; its rank, if symmetric nodes are judged for deadlocks | One variant without symmetry |
| A nonce or its recovery, with the time of the start | 15 variants without symmetry |

A scenario can accept samples with `allow_sampled_variants` or `require_variants`. If a variant is then missing, its verdict is `passed, sampled`. The five shipped protocols do so: they explore what they
explored before, and no longer call it complete. Their scenarios of 13 replicas would not finish without symmetry.

The log reads nonces and many durations, so every user's scenario with a log would have needed 15 further searches. A node therefore attributes each read to the protocol of the running code.
`configure_log` accepts samples for the log's own reads, as a contract of the result. `run_unreplicated` assumes more than that.

| Rejected | Because |
|---|---|
| `incomplete` for every scenario beyond the budget | Each user would add the waiver, and nothing more would be explored |
| Let `configure_log` accept all samples | It would cover the user's own reads |
| Refuse by the estimated cost | Its factor for symmetry is n!, and a gather of 13 has about 2^13 |

The first version kept independent durations for the first variant alone. A model that tested the change passed two draws that only the fifth variant reaches. Every variant now has them
once the code needs them, and the one that first reads two runs again (`durations_that_only_a_later_variant_reads_are_independent`).

That change left out a scenario that sets a count or accepts samples. A model that wrote none of the code, testing the checker, got `passed, complete` from `require_variants(15)` and from `allow_sampled_variants()` for a violation
that the default search finds: the main search had read two durations, and only a clock that was set back needed them to differ. Variants 2 to 15 were coupled, and the first had removed that bound from the report.

| A variant after the first is | Its durations are |
|---|---|
| Required by a count | Independent |
| Optional, and all remaining ones fit into the budget at the cost of the previous one | Independent |
| Optional otherwise | Coupled. The report has `independent timing values <= 1`, and the verdict is `passed, sampled` |
| Coupled only for the reads of `allow_sampled_protocols` | Coupled, which is now a contract of the result |

Independent durations in every optional variant were rejected: the same budget would cover fewer assignments of nonces. The tests are `repeated_draws` in `parity/start_times.rs`.
A search with `require_variants(n)` whose code reads two durations in one step takes longer.

**What remains.** Durations have three values and nonces 16 assignments, which the report prints.

**Tests.** `parity/required_variants.rs`.

**Cost.** A scenario that reads one of those takes up to 15 further searches, and a large one can end as incomplete until it accepts samples.
