# The report omitted the cutoff of a budget that another node had spent

**Found by** a model that wrote none of the code, comparing the reports with and without `local-budgets`.

**How it showed.** Three nodes could each time out once, under `limit_timeouts(1)`. Decoupled search printed the bound without a cutoff, as if it had never applied. No verdict was wrong.

**Cause.** A cutoff was counted only for a configuration that had itself spent the budget.

**Fix.** `find_cutoffs` adds what the other members can spend. A step that spends a unit and changes nothing is dominated, and still does not count.

**Test.** `budget_that_another_node_exhausts_is_reported_as_a_cutoff`.

The code that had this bug is at 7954ffc0, and in no release.
