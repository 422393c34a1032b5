# A change counted as caught that no scenario catches

**Found by** a model that wrote none of the code, testing the checker.

| How it showed | Cause | Fix |
|---|---|---|
| `--mutations` caught a patched comment if the scenario already failed | It never ran the original | The original follows the mutation's trace. If that fails too, the whole scenario must pass, or the result is `error` |
| `mutants` printed `base - count + rebate`, which survives, as caught | It tested the replacement in parentheses | The diff has them |

Searching the original for every mutation was rejected, because the scenarios of some take an hour.

**Siblings**, which that model found by reading:

| Defect | Fix |
|---|---|
| An invalid join has no trace, and was `survived` | It is `not_reproduced` |
| `mutants` ignored every error of the checker for a volatile field | It ignores only a scenario without that field |
| A cycle of `order_timers` disabled its timers | It is refused |

**Tests.** `only_a_violation_that_the_mutation_causes_catches_it`, `a_diff_has_the_grouping_of_the_tested_expression` and `a_cycle_of_ordered_timers_is_refused`.
With the fixes of the first two siblings undone, `a_mutation_that_invalidates_a_join_does_not_survive` gets `survived`, and
`a_volatile_field_reports_each_error_of_the_checker_except_its_absence` gets `unreached`.

**Cost.** One more replay for each mutation.
