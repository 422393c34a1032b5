# An interruption excused the leaks of other iterations and calls

**Found by** a model that reviewed [the earlier fix](frames-lack-their-history.md).

**How it showed.** A `within` expired in the first iteration of a loop. In the second it ended normally, and left a name waiting for ever. The scenario passed.
The opposite error was there too: a name that a member of a group had bound inside an interrupted region was reported as a leak.

**Cause.** An interruption was recorded by its instance and its statement. A member of a group binds its names in an instance of their own.

**Fix.** Every other name of a region is bound inside it. So an interruption excuses exactly the descendants of the addresses that its owner has derived in that iteration. The generated code reports
each derivation with its regions and their loop indices. A path is a hash of its parent's, so one table of parents serves the whole search, and checkpoints store it.

| Attempt | Result |
|---|---|
| Excuse only the frames that exist at the interruption | Rejected: it misses a leak of an earlier iteration, and frames that a message in flight starts |
| Keep the children of each open region in the node's state | Rejected: after a failover, another node has the frame but not that list |
| Compare the indices in the addresses | Rejected: a name that skips iterations counts them differently for bindings and calls |
| Take the indices from the frame at the interruption | A frame drops an index once no iteration can follow, and `withhold_before_last_iteration` passed. The node's state now has the indices at the entry. Keeping them in the frame would have changed stored frames |

**After a failover.** A leader that had loaded the frame from the log lacked those indices, so its interruption still excused the earlier iterations. A scenario with the log passed with such a leak.
A checked node now keeps the indices beside the frame, and logs them with it. A production node's frames and records are unchanged.

**Members of a group.** A model that wrote none of the code, testing the checker with random protocols, found two gaps. Each test in `leaks::members` failed before.

| How it showed | Cause | Change |
|---|---|---|
| The interruption of one member excused the leak of another, and the search passed | All members of a group have one address | The hash of a region with a shared address includes the member. That of a replicated role is its group, since its frames move between the nodes |
| A name that a member had bound in an interrupted region was a leak, if the group included its binder | The instance of that name can have the id of its parent's, and the ids decided whether a member had bound it. Its path then entered the shared table | The node reports that fact with each derivation |

Adding the hash of each ancestor to the excuses was rejected: the walk would still continue in the wrong instance, whose interruptions could hide a leak.

**Unreplicated roles of a replicated group.** The first of these changes counted the nodes of a group as one member for every role, so an interruption on one replica hid the leak of an unreplicated role on another.
A further model that wrote none of the code showed that false pass. Each interruption now records whether its role is replicated, and its hash has the group only then.
A derivation lists the hashes of both its node and its group, because the shared table cannot record the member. The first test of `leaks::replicas` failed before.

**Tests.** `parity/leaks.rs`, and `parity/failover_leaks.rs`, whose first test failed before.

**Cost.** States that differ in which iteration was interrupted are distinct, as are log entries that differ in the iteration of a region's latest entry.
