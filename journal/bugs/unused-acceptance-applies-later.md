# An unused `accept-loss` or `restore` applied to a later start

**Found by** a model that wrote none of the code, testing the operator's tools.

**How it showed.** The command ran while the nodes' disks were not mounted. They returned, and the cluster ran on them. At a later start without them, the store served
as empty, or with the backup's values, and the real disks became outdated.

**Cause.** The command's only record was in the directory below the mount point, so no start on the real disk could use it up.

**Fix.** The command also writes `markers/NAME.restore`. A node that declares any directory the current one takes that time as used. That covers both commands, and
any exchange of directories. Comparing with the time of the last start was rejected, since that clock may have been ahead.

**Tests.** `acceptance_on_unmounted_disks_ends_with_a_start_on_the_real_ones` in `disk_evidence.rs` failed before.

**Cost.** One file for each node. Versions jump at the next cold start after an unused command. An unused command of release 0.4.0 has no such file.
