# A power loss left empty executables

**Found by** a model that wrote none of the code, testing platforms. After a deployment and a power loss, the files in `bin/` had 0 bytes.

**Cause.** The nodes' syncs made the renames durable, and nothing synced the contents.

**Fix.** Each executable is synced before the renames, and the directories after them. [The related entry](failed-describe-skips-checks.md) has
the siblings and the cost.

**Test.** `executables_are_checked_and_synced_before_they_replace_the_installed_ones`.
