# An unreplicated role on a replica's node lost its data silently

**Found by** a model that wrote none of the code, testing the language.

**How it showed.** A node kind had a replicated role, its log, and another role with a durable field. After one flipped bit, an emptied directory
or a plain `move`, the node rejoined its group, and that role served none of its 20 acknowledged values.

**Cause.** Three decisions asked whether the kind has a replicated role, and none whether its group can supply everything that it stores.

**Fix.** A kind has unreplicated data if more than one unreplicated role beside the replicated one has durable fields, or if any has a part of a
procedure that can be durable. Such a node is treated as the only copy: corruption stops it, a lost disk starts no role, and `move` refuses.

| Option | Result |
|---|---|
| Make such a kind a compile error | Rejected: it breaks programs that are correct while their disks are |
| An attribute that marks the roles of a log | Rejected: a new feature, which every existing log would have to adopt |
| Count the roles with durable fields | Chosen. A log has one. A log with two is taken for the only copy, which is the safe error |

**Siblings.** Such a node's other roles acknowledge writes while its replica rejoins, so it records its progress then too. A node that has
started no role now reports that it does not vote, so `restart` does not count it.

The first fix read only the keyword `durable`. It now counts each procedure that a durable one or a keyed call reaches.

**Tests.** `replica_with_the_only_copy_of_some_data_never_starts_empty` in the runtime's `tests/cluster/unreplicated_data.rs`, and
`frames_of_a_durable_callee_beside_a_log_are_unreplicated_data`, which failed before that change.

**Cost.** These nodes need a backup or `accept-loss` after the loss of one disk, and verify their whole log at each start.
