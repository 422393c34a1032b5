# `replace` skipped every check for a node whose permit was unused

**Found by** a model that wrote none of the code, reviewing an unreleased fix. No release has the exemption.

**How it showed.** A late replica of a restored group had rejoined without its permit. `replace` of its machine then outdated the last copy of a commit, or stopped a serving store.
The void permit of a refused `init` likewise let `move` outdate the only copy of a running node.

**Cause.** To replace a machine that dies before the cluster's first start, `verify_move` took an unused permit for proof that the node had never stored anything.
A node also becomes current by its admission, by `accept-loss`, or with the permit of another directory.

**Fix.** The exemption is gone, and the evidence comes from the group. A replica with a current directory and an empty log has acknowledged nothing, so it counts among the majority
of surviving disks that the replacement of a dead replica needs.

| Rejected | Reason |
|---|---|
| Also test `applies_to`, and whether the node answers | The late replica's permit applies, and the replica may be down |
| Count the unused permits of the other replicas | They may have rejoined without them too |

**Test.** `unused_permit_exempts_no_node_from_the_checks` in `move_guards.rs`.

**Cost.** The other machines must be bootstrapped before such a replacement. A durable node without replicas cannot be moved before its first start either.

**If the dead machine had already received its permits,** the move was recorded, but the group never served. The guess was that a recovery admits the successor as the group's one lost disk,
but a first election needs every replica's permit. The move now issues one if half of the replicas know of it, and have current directories and empty logs, since no entry can then have been committed.
`machine_that_dies_between_its_bootstrap_and_the_first_election_is_replaced` failed before.
The first version needed all other replicas, and a repeated `replace` issued nothing. A model that wrote none of it found both
(`two_machines_of_five_that_die_before_the_first_election_are_replaced_by_repeated_commands`).
