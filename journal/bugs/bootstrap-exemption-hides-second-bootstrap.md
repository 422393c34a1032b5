# A scenario of the log became weaker

**Found by** a model that wrote none of the code, reviewing [the change to old disks](old-disk-omits-setup.md).

**How it showed.** A mutant that ignores `has_lost_disk` failed `rejoin-after-recovery-3` in 0.4.0, and passed it afterwards.

**Cause.** With disks from before the setup, all replicas can return to their blank disks without knowing it, and repeat term 1. No
node can detect that, so the scenario exempted a second bootstrap. The invariant that was to keep it strict read `has_lost_log`, which
the code under test sets.

**Fix.** The invariant reads a value that the scenario supplies with each lost disk.

**Test.** The mutation `lost-disk-ignored`.
