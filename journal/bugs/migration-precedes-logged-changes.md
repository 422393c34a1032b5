# After a crash, a migration runs on an old `Logged` value

**Found by** a model that wrote none of the code, testing edits of stored types.

**How it showed.** A `Logged` ledger above 4 KiB took 50 deposits, and its node was killed. The next build had a `migrate_from` that drops empty accounts.
It started, and the total fell from 5,000 to 0. After a graceful stop it stayed 5,000.

**Cause.** Recovery migrates the last whole value, and then applies the later changes. No checksum can confirm a converted value,
and [the refusal of reordered types](reordered-variants-change-logged-value.md) ignored migrations.

**Fix.** That refusal covers a migration anywhere in the value or in its changes. The error names both remedies: a graceful stop of the previous build, or an attribute.
Replaying first is not possible, since the new build lacks the old type's `apply_change`.

**Siblings.** A role's `migrate(FIELD: Logged<OLD> => FUNCTION)` had [the same fault](role-migration-skips-replay-check.md).

**Tests.** `changes_are_not_replayed_on_a_migrated_value` in `crates/pavane/tests/language/logged_orders.rs`.

**Cost.** After a crash, or after 0.4.0, a harmless migration needs the attribute too.
