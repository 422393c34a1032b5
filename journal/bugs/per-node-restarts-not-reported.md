# The report omitted the limit of restarts per node

**Found by** a model that wrote none of the code, testing the checker.

**How it showed.** A pass under `allow_restarts_per_node` printed the bounds of unlimited restarts, which had a violation.

**Cause.** That limit is part of a node's state and no budget, and the report listed budgets.

**Fix.** The report lists it with the other bounds that are no budgets. Like them, it has no count of cutoffs.

**Test.** `the_report_has_the_limit_of_restarts_per_node` in pavane-checker's tests/parity.

**Cost.** None.
