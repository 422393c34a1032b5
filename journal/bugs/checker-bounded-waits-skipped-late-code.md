# `bounded-waits` passed a protocol whose timeout handler fails

**Found by** a model that wrote none of the code, comparing the engines.

**How it showed.** A handler of a timeout with a budget of 0 contained a false assertion. The stateful engine reported it from its continuation, and decoupled search reported `passed, complete`. The default verdict depended on which finished first.

**Cause.** The argument showed that every frame ends, and I had dismissed the steps beyond the budgets as outside the claim. But the frames end only through those steps.

**Fix.** The verdict needs a second decoupled search with unlimited timeouts and abandonments.

**Test.** `failure_behind_a_spent_budget_leaves_decoupled_search_incomplete`.

The code that had this bug is at 7954ffc0, and in no release.
