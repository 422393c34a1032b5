# A backup without its file modes did not start

**Found by** a model that wrote none of the code, testing backups. After a passage through a store that keeps no modes, the restored executables could
not be started, and the logs had mode 0644.

**Cause.** `fs::copy` keeps the mode.

**Fix.** `restore` sets 0700 on executables, and 0600 on all other files. [The related entry](restore-beside-paused-peers.md) has the siblings and
the cost.

**Test.** `backup_without_its_file_modes_restores_to_private_and_executable_files`.
