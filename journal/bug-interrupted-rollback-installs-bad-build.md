# A repeated `rollback` can install the later build and delete the earlier one

**Open.**

**Found by** a model that wrote none of the code, testing the operator's commands.

**How it showed.** `rollback` was killed before it renamed `bin.new` to `bin`. Its repetition reported success, installed the later build, and deleted the earlier one.
After a kill one rename before, the repetition found no previous build. In one run, two complete rollbacks without a restart also deleted the earlier build.

**Cause**, from reading the code. `Build::install` deletes `bin.previous` and makes two renames, and no command completes a remaining `bin.new`.

**Proposed fix, not tried.** Exchange the two directories in one system call.
