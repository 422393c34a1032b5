# A `replace` that is repeated after a restore starts on the discarded log

**Open.**

**Found by** a model that wrote none of the code, testing the operator's commands.

**How it showed.** After `backup`, `replace c --to d`, a restore and the same `replace`, the replicas on d started on the discarded history, and never voted.
With c down, the store did not serve. Emptying the data directory of d before the second `replace` avoided it.

**Cause**, from reading the code. The restore lowers the generations, so the second move repeats generation 1, and the old directory counts as current.

**Proposed fix, not tried.** Generations that a restore cannot repeat.
