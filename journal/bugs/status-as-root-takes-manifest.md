# `status` as root made the manifest unreadable for the nodes

**Found by** a model that wrote none of the code, testing reconfiguration. A node under a service user failed at its next start.

**Cause.** `status` recorded a bootstrap, and the new `cluster.json` belonged to root.

**Fix.** Root gives a replaced file its previous owner, and follows no link while it does. [The related entry](failed-describe-skips-checks.md)
has the siblings and the cost.

**Test.** `command_that_runs_as_root_leaves_the_manifest_to_its_owner`.
