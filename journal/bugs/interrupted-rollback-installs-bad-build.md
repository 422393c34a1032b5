# A repeated `rollback` can install the later build and delete the earlier one

**Found by** a model that wrote none of the code, testing the operator's commands.

**How it showed.** `rollback` was killed before it renamed `bin.new` to `bin`. Its repetition reported success, installed the later build, and deleted the earlier one.
After a kill one rename before, the repetition found no previous build. In one run, two complete rollbacks without a restart also deleted the earlier build.

**Cause.** `Build::install` deleted `bin.previous` and made two renames, and no command completed a remaining `bin.new`. Nothing showed that a rollback had already taken place.

**Fix.** The rename of `bin.new` to `bin.pending` commits an installation, and the next command completes it. `rollback` marks the build that it installs, and changes nothing
until a node has been started. After that it exchanges the builds. An exchange in one system call was rejected: NFS lacks it, and a repetition would undo it.

**Siblings.** An interrupted `init` or `up` left no `bin/`, so a `backup` had no executables.

**What remains.** `bin/` is missing between two renames. After a crash there, a service manager cannot start a node until the command is repeated.

**Tests.** `repetition_of_an_interrupted_rollback_installs_the_previous_build`, `second_rollback_reverts_the_first_only_after_a_start_and_keeps_both_builds` and
`next_command_completes_an_interrupted_deployment` in `crates/metastore-cli/tests/cluster/builds.rs`.

**Cost.** Before any start, only `init --executables` undoes a rollback.
