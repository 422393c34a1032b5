# The verification of symmetry was quadratic in the outcomes of a step

**Found by** a model that wrote none of the code, testing the checker.

**How it showed.** Seed 200359 of the differential test had no report after minutes. Five rounds of the full run were stopped, and its totals omitted their 2,532 programs.

**Cause.** Each pair of an outcome and an image renamed the outcome again. That test also only asked a late search to stop, which engines notice between states.

**Fix.** Each outcome is renamed once, and two sets are compared. The test cancels the calls of a search that runs for twice its time limit, as `pavane check`
does. It writes the seeds of a round before running it, and `--pool` counts those without a report and fails.

**Siblings.** The seed still had no report after that: the removal of equal outcomes across timings compared every pair too, as did that across
recoveries and failovers. All three now use an index.

**Tests.** `the_verification_is_linear_in_the_outcomes_of_a_step`, which decoded 2,012,004 states before, and `a_started_program_without_a_report_fails_the_pool`.

**Cost.** None. The full run was not repeated.
