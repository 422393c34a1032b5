# `accept-loss` marked no local node in a copied directory

**Found by** a model that wrote none of the code, testing the operator's tools.

**How it showed.** On a machine that had got a copy of another's data directory, the command succeeded and the store still refused.

**Cause.** It kept only the machines whose nodes had files in the directory, a rule that is meant for machines that share a host.

**Fix.** The rule applies only among the machines of this host.

**Tests.** `copy_of_the_directory_of_another_host_has_the_local_nodes` in `crates/pavane-cli/src/cluster/restore.rs`.

**Cost.** None.
