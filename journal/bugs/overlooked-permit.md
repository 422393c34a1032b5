# An overlooked permit, or one from an old disk image, started an empty store

**Found by** a model that wrote none of the code, testing separate machines.

**How it showed.** The nodes had started through `accept-loss --no-permits-left`, or the operator's disk had returned to an image from before `bootstrap`. All machines were then reimaged.
`status --wait` or `bootstrap` created them again, and the store served without its keys.

**Cause.** `status --wait` delivered permits, which the manual did not say. Only it and `bootstrap` revoked one. `bootstrap` took a permit of any boot, and an image preserves a permit's file id.

**Fix.** No command but `bootstrap` delivers a permit. Each one that surveys the cluster revokes the permits of the nodes that are current.
`bootstrap` refuses a permit of another boot or device, and names the risk, unless the operator states `--never-started`.

**Tests.** In `lost_machines.rs`, `status_creates_no_node_with_an_overlooked_permit` and `bootstrap_refuses_the_permits_of_another_boot_without_a_confirmation_as_root` failed with exit code 0, and
`accepted_loss_revokes_the_unused_permits_that_reach_its_nodes` with 9 permits left after `status`. The tests' `start_machines` relied on that delivery, and now runs `bootstrap`.

**Cost.** A `bootstrap` after a reboot of the operator's machine needs the flag. While permits are left, each command sends one more request to their nodes.

**A second `issue-machine`.** The manual's way to reimage a machine passes through the directory with the permits. Each permit now counts those commands for its machine, and after the second one it needs
`--never-started` too (`permit_of_a_machine_that_is_provisioned_twice_needs_a_confirmation`). That flag is the cost for an operator who repeats the command before the first `bootstrap`.

**Open,** for machines that get their first files again from elsewhere, such as an image (`overlooked_permit_creates_no_node_on_a_machine_that_returns_to_its_first_image`). An explicit `bootstrap` in the boot of `init` still creates the reimaged nodes, if no command there has reached them in between.
Every machine then has the files and the messages of a first start, so [no rule can refuse it](../bootstrap-permits.md).
A mark in the first `cluster.json` that makes `accept-loss` refuse would also refuse every machine that is reimaged with that file after a proper `bootstrap`, which the manual allows.

**Review,** by a model that wrote none of this. It is a proof, as long as `accept-loss` takes the operator's word: the directory with the permits cannot tell this history from a first start, and a node cannot tell a lost directory from an overlooked one.
The only complete fix is to replace `--no-permits-left` by a receipt from that directory. Once that directory is lost, a cluster with a reimaged majority would then need a backup, which turns a false declaration's empty store into a loss after a true one.
A new cluster id at the acceptance is a partial fix that is left to try. Every client that states an id would refuse the empty store, but would need the new `cluster.json` after the acceptance.

**Not built.** A new cluster id would not keep the empty store from starting, and would cut off every client after each true declaration, in the middle of a recovery. An expiry of the permits would only narrow the window, and fail a slow first deployment.
