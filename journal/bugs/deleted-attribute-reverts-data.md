# Deleting an attribute changed stored values

**Found by** a model that wrote none of the code, testing backups and upgrades.

**How it showed.** One build added an `Option` field with `added = Some(500)` and completed a checkpoint. The next deleted the attribute,
and served `None`.

**Cause.** The oldest retained records still converted by structure, with another result. Recovery then counted the role as complete, and
ignored the checkpoint.

**Fix.** A schema section holds a hash of each decision with which its writer read the earlier records: an added value, a migrated version,
a new name. A build that decides otherwise skips those records. It rebuilds from the pass that follows, or refuses the data if that has not
ended. If it has read its data through an attribute, the role writes the section when it starts, before it serves a converted value.

| Option | Result |
|---|---|
| Always rebuild from the pass after a change of types | Rejected: a restart during that pass would have no state |
| Write the section at every start with new types | Rejected: it would end the rollback of builds that have changed nothing |

**Siblings.** Adding or changing an attribute after the data has been converted is detected in the same way.

**The first fix was incomplete.** A second model found four more ways to the same result. A renamed field or variant of a struct or enum was no
decision, so a later build could reuse its name. A build with the oldest types was exempt, although it may have re-added a variant. A renamed
table was dropped under `drop_unknown_fields`. And sections of 0.4.0, which have no hashes, were trusted. The first three are now differences. Where
the hashes prove nothing, the records from the section on are also kept in memory, and replace the state once their pass is complete. That is not done
for a phased field, whose checkpoint spans eight passes, nor where the hashes are equal, since each follower would rebuild during each deployment.

**Tests.** `deleting_an_attribute_changes_no_value_that_was_served` and `deleting_an_attribute_before_the_end_of_the_checkpoint_is_refused`
in `crates/pavane/tests/storage/ambiguities.rs`. Both failed before the fix, and the three tests after them before the second one.

**Cost.** Such a build cannot be rolled back once the role has started, instead of once it has written.
