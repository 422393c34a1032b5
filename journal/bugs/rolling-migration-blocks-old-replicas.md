# `init` accepted a rolling deployment of `migrate_from`, which left one serving replica

**Found by** a model that wrote none of the code, testing deployments.

**Cause.** `init` tested that each build can convert the other's types. A replica also requires that the leader has converted the earlier records by the same decisions, which the old build cannot have, so it dropped its state.

**Fix.** A replicated field that the new build reads through a decision is a conflict that needs a stop, and `init` and `restart` name `down --drain` as the remedy. Letting the old replicas recover from the next checkpoint would
leave the group with one usable replica for that long.

**Test.** `migration_of_a_replicated_field_needs_a_stop`, which found no conflict before.

**Cost.** `renamed_from` in both directions, which 0.6.0 accepted and small roles survived, needs a stop too.
