# A setup that chose 6 of 9 nodes used the whole time limit, and the report blamed the user's code

**Found by** a model that wrote a protocol from the manual.

**How it showed.** No state was explored in 365 s. The report said that a limit of 0 s was reached while user code was running.

**Cause.** The step has 60,480 outcomes. Each branch of the setup ran the step again with all of them, so the limit of 4,096 branches needed 500 million runs.
The ends were then searched one by one, although all are symmetric.

**Fix.** Branches share the outcomes of a step, a step stops after 4,096 sequences of choices, and [symmetric choices are merged](../setup-symmetry.md).
A truncated setup is named as the reason also if the time limit has ended the search.

**Tests.** `parity/setup_symmetry.rs`.
