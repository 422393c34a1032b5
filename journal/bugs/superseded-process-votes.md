# A replica's former process voted beside its successor

**Found by** models that wrote none of the code, testing machines and containers on real processes.

**How it showed.** A machine froze or was cut off. An empty one got its host name or address, and rejoined. When the former process returned,
it still voted and acknowledged. Two leaders confirmed one compare-and-set, a lagging replica was elected without 100 commits, and a witness
dropped entries that only the former process had.

**Cause.** Both processes had one generation. The map of admissions told their disks apart, but only `resume` consulted it, so a process that never restarted was never checked.
A voting replica even took a later admission of its member for its own.

**Fix.** Admissions now travel like generations, with ballots, appends and chunks.

- The leader records the admission when the joiner asks. The former process therefore does not acknowledge the admitting entry, and a majority of the other members stores the admission with that entry.
- A voter refuses a candidate that lacks an admission which it knows. So does the responder to a query about a damaged entry.
- A process that learns of a later admission of its member stops voting. After another process's rejoin it stays out until it is restarted.
- It also closes its connections and opens no further one. Peers answer on the connection that a node has opened last, so it would take its successor's traffic.
- A vote in a recovery ends the voter's own admission until that recovery admits it. Otherwise a former process that paused after the pre-vote would give itself the latest admission.
- A probe needs no field: a process that has the probed entry knows every admission up to it.

The separate round that registered an admission is gone, since the entry now does that.

| Rejected | Reason |
|---|---|
| Keep the registration, and check admissions in votes | The former process can acknowledge entries between the admitting one and the registration, and the successor votes without them |
| Replies carry their sender's admission | A leader that missed the admission still counts them, and the checker could no longer count equal replies |
| A superseded process rejoins | Two running processes would supersede each other without end |
| It exits | A supervisor would start it again, with the same result |
| Each request is a new admission | On a slow link a joiner's own retry superseded it. The leader now recognizes a retry |

A failed recovery leaves admissions that admitted nobody, so a replica that learns of one only rejoins. They have index 0, which no rejoin has.
A resuming replica asks for no admission, and a leader begins none before its first commit: either would supersede a process that is admitted in another way meanwhile.

**Wrong guess.** The first scenario for acknowledgements waited until the successor voted. Its budgets then left no round for the former process to acknowledge, and the mutation survived.
The invariant now takes an admitted process at the entry with which it will vote.

**Tests.** The scenarios `superseded-*` keep the former process running, and catch a mutation for votes, acknowledgements, probes, chunks and recoveries.
`tests/simulation/superseded.rs` of the log runs groups of three and five. Scenarios without a `continuity_id` still omit admissions.

**Cost.** About 20 bytes for each member in each append and ballot; the time was not measured. A rejoin has one round fewer. A recovery that fails between its votes leaves its voters
non-voting, so the group then needs all replicas. A candidate that missed an admission needs one more attempt. The wire version is 7.

**A later find.** A model that wrote none of the code restarted the cluster while the former process was cut off. The recovery replaced the successor's admission by one with index 0, so the former process rejoined at its return, and superseded the successor.
A process that loses its admission now remembers the term of that. An append of a later recovery in which it has not voted, and which was not partial, shows that another process has, so it stops as superseded.
The test is `former_process_does_not_rejoin_after_a_recovery_with_its_successor`, and `superseded-in-recovery-3` catches the mutation.

**A former process that restarts beside its successor** rejoined, and so superseded that one. Its messages and files equal those of a machine that has its address back after the successor's death, which must rejoin without an operator.
Only the address tells them apart, and the leader cannot observe it: peers answer on the connection that a member has opened last. So the process now asks itself. A replica whose host is a name connects to its own address before it listens,
and refuses to start if a process answers there under its name. The test is `former_process_does_not_start_beside_its_successor_as_root`.

| Rejected | Reason |
|---|---|
| Refuse a joiner while the admitted process still sends | A half-dead former process would keep a real successor out |
| Send only through connections to the address | A request for an admission needs no reply to supersede the successor |

That start takes up to a second longer if the address is silent. Two machines that both have the replica's IP address each reach themselves, so one still supersedes the other; no commit is lost.
