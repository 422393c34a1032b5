# The shape of the replicated log

## Problem

The log must be fast, must survive old and empty disks, and must be checkable at 14 nodes as it
ships. The decoupled engine branches on every *global* step and closes each node's state set under
its *local* steps, so the protocol has to keep global steps and distinct node states few.

## Steps

| Step | Class | Why |
|---|---|---|
| A replica handles a pre-vote, vote, append, heartbeat or pull | Local | It changes its own node and at most replies to a join gather |
| A replica applies entries, compacts, completes its admission, suspects the leader | Local | Part of the step above, or sends nothing |
| The winner tells the `Leader` role; the leader tells its own replica of the first commit; `start_role` | Local | Messages within one node |
| The leader takes a rejoin request, and later replies | Local | A reply to a join gather |
| A reply that does not complete a gather | Local | It only decrements a count |
| `elect` multicasts the pre-vote | Global | A send; budgeted |
| The pre-vote completes and the ballot is multicast | Global | One step |
| The vote completes | Global | A gather |
| The leader multicasts its first entry, a batch or a heartbeat | Global | A send |
| A round completes | Global | A gather; it releases responses |
| `catch_up` or `rejoin` multicasts; its gather completes | Global | Two steps each; budgeted |
| `recover`: three multicasts and two gathers | Global | Three steps; budgeted |
| A restart | Global | Budgeted |

An election costs five global steps with its first entry, a write or read three with its request.
No role field and no reply holds a member id or a nonce.

## Choices

**Refusals are silence.** A join gather counts every reply toward its threshold, and each distinct
reply value is a branch. With `()` as the only reply, a round has one outcome. The cost is that a
leader never hears of a higher term from a refusal. It steps down by `quorum_timeout`, or its
replica stops the role on the next leader's first commit. A replica whose term is higher than a live
leader's announces it in its pre-vote; that costs one election, and needs a pre-vote that succeeded
followed by a ballot that was lost. Rejected: letting such a replica forget its term and rejoin,
because one delayed heartbeat of a deposed leader would then turn voters into non-voters.

**No `votedFor`.** A replica votes only by raising its term, and does not adopt the term of a ballot
that it refuses. A stored vote would add nothing: after a restart the rejoin rule treats the disk as
old anyway. A durable field that safety does not need could not be caught by a volatile mutation.
`term` is needed: without it a cold restart reuses a term.

**The candidate raises its own term before the ballot leaves.** Letting its own replica vote like
any other would save one sync before the multicast and halve the window for split votes. It is
unsafe with `recover`: a replica votes for D in term 5, loses its disk, and is admitted by a
unanimous election in term 4, which D does not refuse because D is still in term 3. D then wins term
5 with the old vote and without the entries of term 4. Found on paper.

**A heartbeat is the retry.** The first plan was a short round timeout and a resend of the batch.
That resends megabytes exactly when the group is overloaded, and never commits if a round trip
exceeds the timeout. A heartbeat names the uncommitted entry as its previous one, so its majority
commits that entry, and a replica that lacks it pulls it. The leader keeps no payload.

**Timers retry; gathers wait long.** Every gather waits for `quorum_timeout`, and a new attempt is a
new instance that overlaps the old one. With a timeout near the retry interval, a group whose syncs
take longer than that interval never elects.

**A pull is a multicast that one replica answers.** Storing the leader's id would multiply each
follower's states. The request lists the follower's last position in each term, so one exchange
finds the common prefix. The replica on the leader's node can lag too (it is only one more
receiver), so the others serve it.

**A lagging follower buffers appends.** While a chunk is in flight a busy leader sends further
entries, which the follower rejects, so pulling alone never closes the gap. Waiting frames would do
the same job, but each would add a state and a timeout to every follower in the checker. Scenarios
set the buffer to 0 bytes, except one.

**Entries are applied in the step that learns of the commit,** up to `apply_bytes`. A separate
trigger would give every follower an applied and an unapplied variant of each state.

**`always_suspect_leader`.** Leader stickiness only refuses pre-votes and delays elections, which
the checker's network can do anyway. Scenarios switch it off, except one, and so drop one bit and
one timer step from each replica.

## Reshaping for the checker

States of decoupled search, after a setup election. Each further election multiplies them by about
20 (35 with the pre-vote), a rejoin by 24, a heartbeat or a catch-up by 7 to 8.

| Change | Budgets | Before | After | Kept |
|---|---|---|---|---|
| The `Leader` role gathers the votes, which saves one global step | 3 replicas, 3 elections | 9,633 | 8,092 | No: a winner whose replica has moved on can no longer withdraw |
| No pre-vote (`use_pre_vote`), on top of that | The same | 8,092 | 1,725 | In the largest scenarios |
| A chunk carries no commit index | 3 replicas, 2 elections, 1 write, 1 catch-up | 6,853 | 6,458 | No |
| Unlimited timeouts, so that they subsume the end of a stale gather | 3 replicas, 2 elections, 1 write | 3,160 | 2,923 | No: slower |
| One client instead of one for each write | 3 writes | 91,512 (3 replicas, 2 elections) | 162,156 (13 replicas, 3 elections) | Yes: about one more election for the same cost |
| **Every replica may restart once, instead of one restart in all** | 13 replicas, 2 elections, 1 write | 9,162 | 953 | Yes |

The last row was the surprise. I had expected fewer restarts to be cheaper. A restarted replica is
silent until it rejoins, so a restart without a shared budget is a local step, and the count is the
same as without any restart. Only rejoins cost. Two of them at 13 replicas with 2 elections and a
write passed 12 GiB with restarts per node, and 1.1 million states in 420 s with 2 shared restarts;
neither finished.

## Bugs found

The checker found no safety bug in the protocol as first written. The simulation tests, which run
production nodes on a simulated clock, found three liveness bugs that it cannot see.

1. **Split votes without end.** Two replicas timed out in the same millisecond, term after term.
   The node's generator hashed its seed plus a counter, so adjacent seeds drew the same numbers.
2. **Split votes without end, when all syncs take 400 ms.** A candidate's next pre-vote waited behind
   the sync of its term, and both syncs ended together, which removed the jitter. Delays now double
   for each term that ended without an entry. That count is the term minus the last entry's term, so
   it needs no state.
3. **A voter deposed the leader that it had just elected,** with the same disks: its timer expired
   before its vote had left. A voter now waits two election timeouts before it stands itself. It
   still grants pre-votes after one, so a split vote is retried as early as before.

Letting a candidate retry after one heartbeat interval cut the slowest of 200 simulated failovers at
3 replicas from 946 ms to 696 ms.

Two mutations survived at first, both because of the test and not the protocol.
`compact-past-the-checkpoint` needs the rebuilt replica to lead, so its scenario gained a rejoin.
`commit-earlier-term-by-count` needs a follower to pull an inherited entry, which the source refuses
until it holds an entry of its own term; the mutation now removes that condition too.

## On real processes

Eight HTTP clients wrote and read back while nodes were killed, paused, given old and empty disks,
and restarted by majorities and all at once. With 3 replicas: 38 faults, 33,368 writes of 100 bytes.
With 5 replicas: 26 faults, 5,852 writes of 200 kB. No read missed an acknowledged write. The longest
regular stall is a leader that has lost its majority but still sends heartbeats. A shorter
`quorum_timeout` would cut it, at the price of elections when a shared disk stalls.
