# A completed migration runs again if a later field lacks `added`

**Outdated status:** no test on this page is still expected to fail. [Known issues](../../KNOWN_ISSUES.md) lists the open bugs.

**Found by** a model that wrote none of the code, testing migrations.

**How it showed.** `Invoice { total }` had `migrate_from = InvoiceV1 { total, fee: Option<u64> }`. A later build added a field without `added`. It was not refused, and a total of 105 became 110.

**Cause.** The data no longer converted to `Invoice`, but still to `InvoiceV1`, and a sole convertible version was always selected.

**Fix.** The stored schema lists the types from which its builds migrate. Data that does not equal such a type is not read as that type, and the error of the later version is reported.
Refusing every inexact match was rejected: a node or backup that has skipped a build needs it.

**Siblings.** A role's `migrate` of a field that keeps its name had the same fault, and has the same fix.

**Still open.** Version 0.4.0 stored no such list, so its migrated data cannot be told from that of an `InvoiceV1` without `fee`. The next checkpoint stores the list.

**Tests.** `crates/pavane/tests/storage/completed_migrations.rs`, in which `data_that_0_4_0_has_migrated_is_not_migrated_again` is expected to fail.

**Cost.** Each schema record holds the names in each migrated type.
