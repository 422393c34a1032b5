# A build that never served displaced the working one

**Found by** a model that wrote none of the code, testing backups and deployments. On several machines, after two deployments that could not open the
data, `rollback` installed the first of them.

**Cause.** `up` marked a build as rolled out once the local nodes answered.

**Fix.** Each node records the executable with which it serves, and the mark needs that of all. [The related
entry](failed-describe-skips-checks.md) has the siblings and the cost.

A first version recorded any follower that heard from a leader, although it had not yet read an entry. It now must have applied one.

**Test.** `rollback_installs_the_last_build_that_served_on_separately_started_machines`.
