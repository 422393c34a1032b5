# `bin/` could be writable for the group

**Found by** a model that wrote none of the code, testing containers and the operating system's limits.

**How it showed.** `init` with a umask of 002 in an existing directory of mode 0755 gave `bin/` the mode 0775. A member of the group could replace the programs that hold the keys.

**Cause.** `save_file` created missing directories with the umask. So did a backup's `bin/` and a restore's `replaced-TIME/`.

**Fix.** It creates them with mode 0700. An installation also gives that mode to the build that it replaces, which `rollback` would run again.

**Test.** `executables_are_private_in_an_existing_directory` in `processes.rs`.

**Cost.** None.
