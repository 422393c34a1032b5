# A suite over several crates ran a checker that another invocation had built

**Found by** a model that wrote none of the code, testing the checker.

**How it showed.** While the first crate was searched, another checkout with the same target directory built a later one. The suite
passed on that other code. In a sibling, a rebuild made the later scenarios of a running suite write no checkpoint.

**Cause.** All checkers were built first, and run later by their shared paths. The checkpoint's key read the executable by its path for
each scenario, and an error meant no checkpoint.

**Fix.** A suite runs private copies, made while the build's lock is held. The key hashes `/proc/self/exe` once, and a failure to read
it is an error.

**Test.** `workspace_root_checks_every_protocol_crate` in pavane-cli.

**Cost.** One more copy of each checker while a suite runs.
