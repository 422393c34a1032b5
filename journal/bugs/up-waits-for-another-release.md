# `up` waited for the nodes of another release

**Found by** a model that wrote none of the code, testing the operator's commands.

**How it showed.** A backup of 0.4.0 was restored with its executables. `up` started the nodes and waited for its whole timeout. On the next machine it called the same build incompatible.

**Cause.** The command cannot query a node of another wire version, and took it for one that was still starting.

**Fix.** `up`, `start` and `restart` fail at the first such answer of a node that they have started. Both errors name the `pavane` of that release, with which the restored cluster serves.

**Tests.** `start_of_a_node_with_another_wire_version_names_the_remedy` in `crates/metastore-cli/tests/cluster/builds.rs`.

**Cost.** None.
