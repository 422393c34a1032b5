# `verify_history` called a commit intact that a restore had discarded

**Found by** a model that wrote none of the code, testing the operator's commands.

**How it showed.** The backup of the sequencer's leader held an uncommitted cut. A new leader then made another cut with that number, which a client read. After the restore, that client's
watermark was `intact`, and it read `alice, bob, dave` from a log of `alice, carol, dave`.

**Cause.** The recovery committed the replaced cut, and `end_epoch` recorded its number as the end of the old epoch.

**Fix.** A restore [drops a last entry that half of the group lacks](restore-repeats-fencing-token.md). That entry lists the cases that remain.

**Tests.** Two tests of `protocols/replicated-log/tests/simulation/uncommitted_backups.rs` failed before the fix. They run the log without the sequencer.
The script that showed the bug on real processes passed after the fix.
