# Deleting an attribute changed stored values

**Found by** a model that wrote none of the code, testing backups and upgrades.

**How it showed.** One build added an `Option` field with `added = Some(500)` and completed a checkpoint. The next deleted the attribute,
and served `None`.

**Cause.** The oldest retained records still converted by structure, with another result. Recovery then counted the role as complete, and
ignored the checkpoint.

**Fix.** A schema section holds a hash of each decision with which its writer read the earlier records: an added value, a migrated version,
a new name. A build that decides otherwise skips those records. It rebuilds from the pass that follows, or refuses the data if that has not
ended. If deleting an attribute would not be refused anyway, the role writes the section when it starts, before it serves a converted value.

| Option | Result |
|---|---|
| Always rebuild from the pass after a change of types | Rejected: a restart during that pass would have no state |
| Write the section at every start with new types | Rejected: it would end the rollback of builds that have changed nothing |

**Siblings.** Adding or changing an attribute after the data has been converted is detected in the same way. Sections of 0.4.0 have no
hashes, so do not delete an attribute in the build that upgrades from it.

**Tests.** `deleting_an_attribute_changes_no_value_that_was_served` and `deleting_an_attribute_before_the_end_of_the_checkpoint_is_refused`
in `crates/pavane/tests/storage/ambiguities.rs`. Both failed before the fix.

**Cost.** Such a build cannot be rolled back once the role has started, instead of once it has written.
