# The operator's own certificates blocked a new machine, and did not survive a restore

**Found by** a model that wrote none of the code, testing separate machines.

**How it showed.** After `certificates install --machine` for each machine, `init` with a further one asked for `renew`, and the move of a gateway was refused. An in-place `restore --topology` replaced those certificates by Pavane's.

**Cause.** The procedure leaves the last machine's `node.pem` in the operator's directory, which the commands took for Pavane's certificate of all hosts.

**Fix.** No command replaces a valid `node.pem` of another authority. The host of a gateway is compared with it only if it names all earlier hosts, and so is shared.

**Test.** `own_certificates_survive_a_new_machine_a_move_and_a_restore` in `certificates.rs`.

**Cost.** With a certificate for each machine, no command verifies that of a destination.
