# An old disk testified that a commit never existed

**Found by** a model that wrote none of the code, testing a suspicion from the journal on real processes.

**How it showed.** A commit was on two of three replicas. One bit of it flipped on one, and the other rebooted into a snapshot. The first truncated the entry as
"never committed". The group served without it, and gave its position and version to the next commit.

**Cause.** The query about a damaged entry counted every replica that lacked it and knew of no loss, also one that was not voting, whose disk was unproven.
The two replicas with restart proofs then held an ordinary election. That keeps the epoch, so the store compared no histories.

**Fix.** A replica that needed an unproven disk for its count stops voting when it truncates. Too few voters then remain for an election, so the group recovers and begins
an epoch, in which the sequencer finds the loss and the store refuses. The query also uses announcements in both directions: a responder that lacks its own announced commit counts as lost,
and an announcement that any responder has stored prevents the truncation.

The new scenario found a second defect: a candidate could truncate its log between its request and its votes, and then led from an entry that no replica had.
A truncation now raises the term, which ends that campaign.

**Rejected.** Counting only voting replicas. A power loss during a write can damage an uncommitted last entry, and each such group would need `accept-loss`.

**What remains.** The log alone cannot tell this case from an uncommitted entry, since no intact copy exists. A replicated role that compares nothing in a new epoch loses that commit.

**Tests.** The scenario `damaged-and-rolled-back-3` with two mutations, and two tests in `tests/simulation/damage.rs`.

**Cost.** After such a truncation the group needs all replicas once more. The query before it did too.
