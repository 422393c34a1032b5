# After a crash, rows of a `Logged` value lack an added value

**Found by** a model that wrote none of the code, testing migrations.

**How it showed.** A build added `#[pavane(added = true)] is_verified` to the rows of a ledger. After a crash, 200 of 1,000 old rows had that value. After a graceful stop, all had.

**Cause.** Only the last whole value is converted. The replayed changes created the other rows with `Default`.

**Fix.** An `added = VALUE` counts [like a migration](migration-precedes-logged-changes.md). A plain `added` and an `Option` do not, since they equal the `Default`.

**Tests.** `an_added_value_reaches_every_row_or_is_refused` in `crates/pavane/tests/language/logged_migrations.rs` failed before the fix.

**Cost.** After a crash, or after 0.4.0, a harmless `added = VALUE` needs the attribute too.
