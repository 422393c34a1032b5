# An old build served a field that a migration had consumed

**Found by** two models that wrote none of the code, testing upgrades and the runtime.

**How it showed.** A build merged `last_id` into another field. After a failover in its rolling restart, or a rollback, the old build
served `last_id` as 0 and logged that. The new one then migrated again, and ids repeated. With `drop_unknown_fields`, an old leader likewise
discarded a field that the new build had added.

**Cause.** A build only asked whether it could read the fields that the other has. A field that was missing counted as a new one.

**Fix.** Every schema section, and the description of a build, lists the fields that migrations consume. Later builds copy the list, so
neither compaction nor the deletion of the attribute hides it. A build that still has such a field refuses the section, and does not rebuild
from the pass after it. `pavane cluster` refuses the rolling restart and the rollback. `drop_unknown_fields` no longer excuses a field that a
new build adds to a running group.

Listing only the migrations that ran was rejected: the old build may write the field for the first time after the failover.

**Siblings.** A migration that keeps the field's name ran twice if the old build could convert the result back, such as by widening an
integer. That is refused too.

**Tests.** `a_build_that_still_has_a_merged_field_refuses_the_data` and `a_build_that_could_convert_a_migrated_field_back_refuses_the_data`
in `crates/pavane/tests/storage/ambiguities.rs` failed before the fix. The replicated test in
`crates/pavane-cli/tests/commands/stored_types.rs` adds a field under `drop_unknown_fields`.

**Cost.** Such a deployment needs a stop of the cluster. A new field cannot take a consumed name directly. Records have version 4.
