# One panic paused all later jobs of an `on start` loop

**Found by** a model that wrote none of the code, reviewing the fix of [recurring panics](recurring-panic-is-not-suspended.md). No release has the bug.

**How it showed.** An `on start` loop spawned a durable instance for each job. After one had panicked, none of 20 valid jobs ran until an operator resolved it.

**Cause.** A start procedure had a trigger tag, which everything that it spawned inherited. A suspension pauses all instances with its part and tag.

**Fix.** That part of the earlier fix is undone: a start procedure has no tag. A suspended instance of a `durable on start` procedure still pauses its successors, which are matched by their part.

No narrower tag was built, since each of these pauses independent jobs too:

| Tag only | Also pauses |
|---|---|
| The spawns of the first step | A batch from a stored queue, and the jobs of a dispatcher that this step starts |
| Spawns with equal arguments | Jobs without arguments, which take their input from the role |

**Cost.** An instance that each start spawns and that always panics ends two processes, or each if its variables differ.

**Test.** `a_suspended_job_pauses_no_other_job_of_a_start_procedure`, which failed with "the valid job was paused". It has a volatile loop, a durable one, and one in a keyed call.
