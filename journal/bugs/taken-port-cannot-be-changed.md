# `init` refused a new port while another program had the old one

**Found by** a model that wrote none of the code, testing other fixes.

**How it showed.** `up` advised another `first_port`, and `init` refused that because the node "runs".

**Cause.** `NodeReport::has_process` took any listener on this host for a paused node.

**Fix.** A node has no process if it starts from this directory and nothing locks its files. The first version missed a program that answers, and a port that is taken at
the first start; a model that wrote none of it found both. A change of `tls` uses the same check.
Another directory on the same host cannot see that lock, and still refuses.

**Tests.** `address_changes_while_another_program_has_the_port` and `port_changes_if_another_program_has_it_at_the_first_start` in `stale_manifests.rs` failed before.

**Cost.** None.
