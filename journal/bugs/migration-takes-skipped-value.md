# A role's migration takes a `Logged` value whose changes were skipped

**Found by** a model that wrote none of the code, testing fixes of migrations.

**How it showed.** A build widened an integer in a `Logged` field, and the role's `migrate` of another field took or reassigned that value.
After a crash, or a graceful stop of 0.4.0, the node started without any change since the last whole value. No release had the bug.

**Cause.** Since 3524df9d, a replay skips changes that the role will refuse when it starts. `Host::start` ran the migrations before that verification,
and a replaced value no longer showed that changes had been skipped.

**Fix.** `Host::start` verifies the replayed fields before it runs any migration. The node refuses, and names the remedies.

**Siblings.** The same order hid an edited `apply_change`, which the fix also covers. The fields that a migration consumes were already verified first.
Only a role that has started runs procedures and writes records or checkpoints. The gauges of a follower still read the value without the skipped changes.

**Tests.** `a_migration_of_another_field_receives_no_value_with_skipped_changes` in `crates/pavane/tests/language/logged_migrations.rs`.

**Cost.** The refusal also applies if the migration would discard the value unread.
