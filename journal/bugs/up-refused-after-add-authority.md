# A plain `up` was refused between `add-authority` and `renew`

**Found by** a model that wrote none of the code, testing other fixes.

**How it showed.** Machines that had learned of a host from another directory could not start.

**Cause.** [The refusal of new hosts](init-uses-new-authority-before-renew.md) applied to every host that the local `node.pem` lacked.

**Fix.** Only a host that the command itself adds is refused. Otherwise `node.pem` stays as it is until the renewal.

**Tests.** `machine_that_has_learned_of_a_host_starts_before_the_renewal` in `certificates.rs` failed before.

**Cost.** None.
