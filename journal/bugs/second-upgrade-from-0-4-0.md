# A second upgrade from 0.4.0 reported every disk as lost

**Found by** a model that wrote none of the code, testing the operator's tools.

**How it showed.** After an upgrade, a return to 0.4.0 with its backup, and a second upgrade, nothing served.

**Cause.** Release 0.4.0 does not see a renamed progress record, and numbers its own from 1. The next upgrade took the highest name.

**Fix.** A record of 0.4.0 wins if it is the original file and was changed later. A copy from an archive is neither.

**Tests.** `later_record_of_release_0_4_0_outranks_a_renamed_one` in `crates/pavane-runtime/src/config/progress.rs`.

**Cost.** None.
