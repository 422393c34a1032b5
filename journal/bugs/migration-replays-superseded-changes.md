# Superseded changes are applied to a migrated `Logged` value

**Found by** a model that wrote none of the code, testing migrations.

**How it showed.** After a graceful stop, a build whose `migrate_from` drops empty accounts panicked at each start, in `apply_change`.

**Cause.** Recovery migrated an old value and applied the later deposits to it, before it reached the whole value that the stop had logged.

**Fix.** Recovery skips the changes that would need an attribute which the build lacks. Either a whole value follows, or the role refuses to start, so nothing reads their result.

**Tests.** `superseded_changes_are_not_applied_to_a_migrated_value` in `crates/pavane/tests/language/logged_migrations.rs`.

**Cost.** None.
