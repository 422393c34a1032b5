# A change of a nested type skipped a migration

**Found by** a model that wrote none of the code, testing changes of stored types.

**How it showed.** `Account` had `migrate_from = AccountV1`, which widens a field, and the same build added a variant to a nested enum.
`From` never ran, and the next checkpoint stored the unmigrated values. A role's `migrate` was skipped in the same way.

**Cause.** A previous version was selected only if it equalled the stored type at every depth. Otherwise the newest version won if the
data converted to it by structure.

**Fix.** `TypeGraph::select_version` decides for types and roles alike. Among several versions to which the data converts, it takes the
one that equals the stored type apart from the nested types that they all contain. Otherwise it refuses the data.

| Option | Result |
|---|---|
| Prefer the oldest version | Rejected: after a migration that removes a variant, it would run again |
| Compare only the version's own fields | Rejected: two versions may differ only in which nested type a field has |
| Take the version with the fewest differences | Rejected: that is a guess |

**Siblings.** Records that 0.4.0 has read the other way are not read again: the role is rebuilt from the checkpoint that 0.4.0 wrote after
them, so an upgrade changes no value.

**Tests.** `a_migration_runs_although_a_nested_type_has_changed_and_can_then_be_deleted` and
`data_that_fits_two_versions_equally_is_refused` in `crates/pavane/tests/storage/ambiguities.rs`. Both failed before the fix.

**Cost.** A build is refused if it changes a type whose completed migration is still declared, and the data fits the old version too. The
message says to delete that migration.
