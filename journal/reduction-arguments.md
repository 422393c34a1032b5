# The reductions in full

[The manual](../docs/internals/checker.md) gives the idea of each reduction. These are the complete arguments, with their assumptions.

## The transition layer

Node states, messages and events are interned, and each pair of a state and an input runs on the real
node once. A global state is the id of each node's state, the multiset of messages in flight, the
spent budgets and the state of the monitors. Its fingerprint is the sum of the 128-bit hashes of
these parts.

The stateful engine memoises one level higher too. What a node can do depends on its *configuration*
(its state, its inbox and the spent budgets), and on other nodes only through whether a message that it
sends is dead. Its *moves* are stored as differences under the hash of the configuration, with each such
fact as a *guard* that is checked at every use. A successor's fingerprint is then one addition. Without
symmetry and stale messages, only a new state is ever built.

## `symmetry`

Member ids have equality only, so renaming the nodes of a family maps executions to executions. Nodes
are interchangeable if they are in one group, host no `ordered` role, and no client tells them apart.

The encoding and `Debug` text of a member do have an order. The node therefore records which members each step, condition, view, predicate and monitor *exposes*.

| Operation of user code | Exposes |
|---|---|
| Encoding or printing a member | That member |
| `iter_ordered` | All members of the collection |
| `join_values` | All of them, unless every order of the values has the same join |
| `list_sorted_values` | All of them, if two values compare as equal but have different texts |

Such a call runs again under every assignment of ids to its exposed members, and must give the renamed result. If it does not, or if there are over 720
assignments, the search starts again without symmetry. Any other call is symmetric by its types, so only some of its renamings run.
A closure could count the entries of a collection through interior mutability, which `pavane check` rejects.

Each state, message and monitor state is split once into a *shape* and the ids that fill it. A global
state is then a hypergraph over the nodes, which colour refinement and individualisation put in a
canonical order; parts that mention one node only give it its initial colour. Equal fingerprints mean isomorphic states under any order, so a poor order could cost
only time. The order is exact unless a state needs more than 64 labelings, a value more than 720, or
ids are inside bytes that the node does not decode, such as a log entry. States are never renamed, so
traces have concrete ids. Of several nodes whose exchange fixes a state, only one is expanded.

## `indexed-symmetry`

The trait `Ordered` admits three operations that an unordered family lacks: `get_index`, `get_member_at` and `iter_ordered`. Each exposes the members that it takes or returns. A call that
exposes no member of a class has therefore run only code that is legal for an unordered family, with the other members as constants, and the argument of `symmetry` applies to it.

The search starts with the whole family as one class. After *every* call of user code, also those that `symmetry` does not repeat, it tests whether a member of such a class was exposed. It then stops, *pins*
those members, which takes them out of the class, and starts again. A search counts only if it ends without such an exposure. By induction on an execution, each of its states is then the image of an explored one under a
permutation of the unpinned members: the next step of the explored state has exposed none of them, so it commutes with that permutation. The initial state need not be symmetric. There are at most as many
restarts as members, and a class of fewer than four is dropped. A violation is a concrete schedule, and is kept from any of these searches.

## `request-ids` and `unused-nonces`

A node without channels compares the ids of instances only for equality, so two assignments of distinct ids have the same executions. A scenario's request starts at most one instance in an execution, whichever
node or process takes it, so its position among the requests of its procedure is distinct from all others. A retry of the continuation can start several, and takes a counter that begins above those positions. A procedure that
is also spawned keeps the counter.

A boot nonce must differ only from those that something has kept: the id of an instance, a value that code has read, a message to the node itself, or a host call. The state records whether that has happened since the
start, and a restart counts only then. The count must have no other reader, so this excludes replicated roles, limits for each node, old or proven disks, mapped recoveries, channels, repeated starts, clock drift and variants.

## `step-memo`

A step is a function of the node's header, its input, the roles that it accesses, what a shared borrow of the port returns, and, under `unused-nonces`, whether any role has started an instance. The node reports the roles that had an input, and the replicated role if it was borrowed
mutably. The *view* of the port has the result of each getter, which a test enforces. Any step also tests that it has not changed the indexed conditions of other roles, so a step of the replicated role
depends on each role with such a condition that reads the port. A restart is a function of the header and the disk, apart from its crash points.

An entry is stored only without a violation and without an exposed member, under the set of tracked members. It serves after a second execution has agreed. One later use in 64 runs again, and every use in a debug build;
a difference makes the result incomplete.

## `idle-collector`

The collector ends a durable frame that nothing can reach. Projection guarantees that a name which waits for a message gets it, with these exceptions: a `?`, a guard, a member's `return`, an interrupted region, and a
join that needs more replies than it has members. The compiler marks each procedure with one of them. If no durable procedure has the mark or a key, and no node can fail or lose its disk, each waiting frame is reached from a
running one or from a message, and a sweep finds nothing. The conformance tests require the mark on every random program that the reference semantics can block.

## `dead-messages`

A message whose frame has ended, or has moved past its receive, is removed. The frame of a durable
instance can come back from an old disk or after a failover, so its messages stay in those scenarios.

## `deferral`

A step is *silent* if it adds no message to the network, emits nothing that a monitor reads, and
changes no view. No other node can tell whether it has happened, so it can move to the right in an
execution until it meets the next visible step of its own node (Lipton, 1975). Budgets only count, so
they do not prevent that. A successor is therefore a run of silent steps of one node that ends in a
visible step, and every reachable state is reachable from an explored one by silent steps alone.

- A successor is dropped if another one reaches it by silent steps: its prefix can stay deferred.
- A reply that does not complete its gather changes only the frame's accumulator. It is delivered only
  right before a step that ends that gather, and replies of interchangeable senders are counted.
- Replies are stored in one order, which needs every subset of them to leave the gather open. After each reply to a gather with a
  predicate, the node evaluates it without each one of the replies. If it then holds, the delivery is an ordinary step. The smallest
  set that only some orders reach fails this test, so a predicate need not be monotone.
- A join gather ends after a fixed number of replies and ignores them at a timeout, so only subsets of
  that size are tried, one for each state of the accumulator. If an end leaves a reply alive, all are.
- A delivery that changes nothing is taken only if the node's next step would give the message an
  effect, and only if quiescence is checked.
- If every node can become quiescent by silent steps, those are explored one node at a time, without
  visible steps, to reach the quiescent states.

## `deferred-views`

A step that changes only the views of pair invariants also counts as silent. Every reachable state is
an explored one plus a silent run of each node, so the invariants are checked there on every two views
of the runs of two nodes. Two interchangeable nodes stand for all of their twins. Two runs can need the
same unit of a budget or the same message, so a failing pair is reported only if its steps replay.

A global invariant or `expect_views` would need the product over all nodes, so their views stay visible.
So does a change of a view after a gather whose replies were counted, which could tell the senders apart.

## `stale-messages`

A request of a finished round still starts a frame, but changes nothing, and its reply is dead. If
that holds in every future state of its destination, the search delivers it at once. That is a real
step, so a violation found afterwards is real.

The future states are those that the recorded node transitions reach, up to symmetry, without the
budgets that are exhausted. They are known only after the search. So a pass that has found nothing
counts only if every such message is also stale on the transitions that the pass added; otherwise the
search runs again with them. In a confirmed pass, by induction on the length of an execution, each of
its states is an explored one plus stale messages, whose deliveries change nothing. After 12 refuted
passes the reduction is turned off. A branch that only a stale message would take later may be
reported as unreached.

## Unlimited starts

Each start of a procedure has a new instance id, so `limit_starts(timer, UNLIMITED)` would make the states infinite. That is avoided,
in every engine, for a volatile timer procedure whose frames all end in their first step: it has no loop, gather, call, guarded
receive or other wait, and each name takes at most one message. No frame stores such an id, so the search reuses it.

A start that leaves its node unchanged and emits no monitored event could run any number of times at that moment. It sends each
message once, as an *unlimited* message, which stays in flight after a delivery and need never arrive. The same holds for what
a delivery of such a message sends without changing its node. Any other step sends ordinary messages. The reachable node states
are exact. Deadlocks are judged as if the remaining copies were lost, and the continuation uses ordinary starts. A delivery that never has an
effect is reported as unreached. With failovers or replaced disks, only procedures without messages are reduced.

## `source-sets`, `sleep-sets` and `hashing` in the DPOR engine

Two steps are dependent if they run on one node, concern one message, or both emit an event or change
a view. The claim for a state and a sleep set is that every execution which cannot begin with a
sleeping step is explored, up to the order of independent steps.

Each state first explores a *key step*: one that is mandatory and that only its own node can disable.
An execution that is independent of it also runs after it. Any other one contains a first step that
sends the node a message it could take instead, or that is visible while the node has a visible step.
That step also runs after the key step, where vector clocks show the race, and a node that begins its
causal past joins the source set. A state without a key step explores every node.

A cache hit counts only if the stored sleep set is a subset of the current one; otherwise the state is
explored again with the intersection. A hit contributes the races of the skipped subtree through a
summary of whom each node sent to and whether it was visible. A possible race with a summary, a cycle,
or two equal messages in flight make the affected states explore every node.

The threads share the cache. A state that another thread is exploring is a hit without a summary, and so
is a subtree that a thread hands to an idle one with its sleep set. Every state above either explores
every node, as on a cycle. For a checkpoint, all threads hand over all their subtrees.

## Livelocks

On a cycle of global states every node returns to its state and every consumed message is sent again.
After a search, the recorded transitions that cannot meet these conditions are removed repeatedly. If
none remains there is no cycle. Otherwise the search runs again, without deferral and with the
fault-free continuation from every state.

## Decoupled search

A **member** is a node, or a whole replica group (see merged groups). Its
**configuration** is its state, the undelivered messages to it, and its undelivered gather replies.

| Local step | Global step |
|---|---|
| Changes the member's state | Sends any other message to another member |
| Sends to the member itself | Ends a gather, unless the end is optional |
| Replies to a gather, or sends a held message | Spends a shared budget above 7 |
| Spends a smaller one, as in a timeout or restart | Takes a request, or a message that several members could take |
| | Takes a held message that has an effect |
| | Emits something that a monitor reads, or fails |

A search state holds one **set** of configurations for each member, closed under local steps, and a
list of quorum constraints. It stands for every choice of one configuration from each set that
satisfies the constraints. The search is breadth-first over global steps: it keeps the actor's
configurations that can take the step, adds the sent messages to their destinations, and closes the
changed sets again.

Each reduction is exact: the search stands for the reachable states and no others, up to a
permutation of members, the replies in the accumulator of an open gather and the count of backups. A step that does not
fit one is taken without it. Where a reduction rests on an assumption, the search checks it, and starts
again without that reduction if it is false; the report says so.

### Decoupling

A local step reads and writes one configuration and only removes that member's messages, so it
commutes with every step of another member. Between two global steps the members therefore move
independently, and the reachable states are the product of the closures.

### Dominance and subsumption

A message may stay undelivered for ever, so a configuration with more messages can take every step
of one with the same state and fewer. A set keeps only its maximal configurations. In the same way a
search state is dropped if another has the same monitors, budgets and constraints and includes its
sets. This is why quiescence is not decided. The stored states form a trie over the sets of the named
members, with an inverted index at its wide nodes. Anonymous members are compared by bipartite
matching.

### Local budgets

A budget only counts, so a step that spends one and is otherwise local commutes with every step of another member, provided that the total fits. Each configuration holds one **credit** for each
unit that the center has not spent, and such a step removes one. A state denotes the choices of configurations whose missing credits, summed over the members, do not exceed those units. The multicover solver
tests that together with the quorums, before each global step, invariant and record of coverage. A denoted choice is reachable: its members' steps can run in any order, since every prefix spends less.

A credit is an item, so a configuration that has spent less dominates one that has spent more. The search thus denotes exactly the reachable node and monitor states, each with its least budgets.
If every configuration of one member lacks a credit, the unit moves to the center, and the other members lose one credit each and the configurations that have none. That changes no denoted choice, and keeps the sets closed.

A merged group records its coverage when its moves are listed, without the outer solver. A global step of the outer search is therefore split by the least costs of its results. Each member then
always has a configuration that has spent nothing, so every configuration of a closure is reachable.

### Bounded waits

This is no search but a sufficient condition, which the checker tests after a pass. All procedures of the scenario's nodes must be volatile, and have no loop, `defer` or `wait` without a timeout. No condition
may start one, no role may be replicated, and no node may fail for good. A frame then blocks only in a receive or gather, which it abandons after `abandon_timeout` since only loops send keepalives; in a `sleep` or a
timed `wait`; or on a child frame. It has finitely many steps, and without recursion so have its children. So every frame ends after a bounded time whatever other frames do, and the end of a request's frame answers or refuses it.

With recursion, each instance and each call still has a new id, so an endless one would make the search infinite. That covers the continuation if the search has cut off no step that it could take: no
budget but those of restarts has had a cutoff, and there is no timer procedure.

The stateful engine also checks assertions and invariants on its continuations, beyond the budgets. So the verdict needs a second pass with unlimited timeouts and abandonments, which includes
every such step. If that fails, deadlocks stay undecided. The verdict never includes progress.

### Held replies

A reply that does not end its gather changes only the accumulator, and nothing reads that before the
gather ends. So the sender holds its reply, and the step that ends the gather takes all the replies
that it uses. A timeout of a map gather takes each possible subset. Replies to a gather that can no
longer receive are dropped. The end of a gather is skipped where it sends nothing and local steps,
such as an unlimited timeout, reach the same configuration.

The assumption is that a member's reply arrives at most once and is not in flight after the setup.

### Counted quorums

The result of a join gather depends only on the join of its replies. For each possible join there is
one successor. It marks every configuration whose reply the join absorbs, and adds the constraints
"at least *threshold* members have the mark" and, for each value that the join needs, "at least one
member sent it". A later step is taken only if one configuration for each member can satisfy all
constraints together; that is a multicover problem, solved by backtracking with counting bounds.

A constraint that needs every candidate filters their sets and disappears, as does one that always
holds. Replies that mention an anonymous member are pooled or enumerated.

### Counted replies

A step that ends a map gather gets the senders only through its `Replies`. That type records each call which returns a member or depends on their order, and each encoding of it. Closures cannot keep state between
values, since the harness rejects interior mutability there. A step with neither record therefore has the same result for all senders of one multiset of values.

The search runs each multiset that the holders can supply, with arbitrary senders, in *every* waiting state of the actor's set. Multisets with equal moves in all of them form a class. A class is covered by ranges: a total, the allowed
values and a minimum of each. A member holds one reply, so "*total* members held an allowed value, and *minimum* held each value" is satisfiable exactly if some multiset of the range was available. Each range lies within its class, and each
multiset of the class has a subset in a range, whose constraint is weaker. If any step has a record, or leaves the gather open, the senders are pooled or enumerated.

### Inert steps

A step is *inert* if it sends and emits nothing, keeps all fields, and only removes whole instances or deposed leaders from its node. Its source simulates its target by never running them, and has at least its messages and budgets.
So the step is omitted, and only its coverage is recorded. The simulation fails where a waiting frame is observable, and each such case is excluded:

| A waiting frame | Condition |
|---|---|
| Holds a permit or a key, or calls with a key | Not inert |
| Counts toward the `limit` of a timer or condition | Not inert |
| Counts toward the `limit` of a request | Assumed not to matter. The first `Overloaded` refusal starts the search again without that |
| Holds a `Responder`, whose request cannot expire meanwhile | Not inert while the node has a deferred request |
| Takes a message that would start its part again | Not inert if the part can start by a message |
| Has a request that a crash ends | Not inert if a monitor reads that request |
| Counts toward `frame_limit`, or is on an old disk, in a channel or on a log | The reduction is off |

A restart is inert under the same conditions, and the assumption that no code or property reads a nonce or a term. The first read starts the search again.

### Separate leaders

A deposed leader sends nothing. A message that it takes could have stayed undelivered, and a request that it ends is either unobserved or can end in the same way by a broken connection; otherwise the reduction is off. So the other
nodes have the same executions if each deposed leader stops at once, and the search does that. It records their first states.

Afterwards, each of those states takes every sequence of its own actions within their budgets, and of all messages that the search has interned for its node. The search renames the members that the setup has not
distinguished, so the messages are closed under those renamings. A sequence has at most one message for each receive of each instance, as every execution has. An instance that a request has started has one number at every origin. A member
of a group numbers the names that it binds itself, so the origin counts if any part of its kind starts by a message. That includes all real runs of a deposed leader. If none
fails or reaches a new `sometimes` property, the pass stands. Otherwise, or after too many steps, the search runs again with the deposed leaders in its states, so no false violation is reported.

### Spent budgets

A budget only disables steps, so a state that has spent at most as much of each, and includes another's sets, has all of its executions.

### Held messages

A step that would be local except for one message keeps that message like a reply, if it also replies to a gather or its
node has more peers than the destination. Only the delivery can observe a message, so that becomes the global step: it
takes the message from the sender's set. A delivery that changes nothing leads to a dominated state, and is no step.
Thirteen members that report one value thus cost one global step. Messages are not held in merged groups.

The assumption is that no configuration holds two copies of one message. The search also starts again without this reduction once
more than five named members hold messages, because it cannot merge the orders of their deliveries.

### Pooled replies

A map gather, a gather with a predicate, and a join with member ids can tell their senders apart, but most results do not.
Replies of anonymous members that differ only in the sender's id form a **pool**. The search runs the gather once for each
number of replies from each pool, with arbitrary senders. If every result closes the gather and is invariant under the permutations
of the anonymous members, all other senders give that result too, and the step only adds the constraints "at least *k* members
held a reply of this pool". A member holds one reply to a gather, so they need distinct members. Otherwise, or with more than
four pools, the senders are enumerated.

### Optional ends

The end of a counted gather often sends nothing: a candidate has won, or a leader has committed. As a
global step it would double the states. If all replies have one value and the quorum does not need
every replier, one state holds both sides instead. It has the quorum's marks and constraint, and the
initiator's configurations from before the end hold a **waiver**, which satisfies that constraint by
itself. Giving up the waiver and ending the gather is a local step.

Such a state is the union of the state before the end and of the state after it, and every operation
distributes over a union. A mark stands for a reply that was held before the end, so ending later is
always possible. A reply that appears afterwards might be a consequence of the end, so it is marked
only if every configuration after the end can be derived again from those with the waiver, that is, if
the end can be postponed until now. Otherwise the later end is an ordinary global step.

### Collected backups

An old disk is a backup that a node takes at any step and restores later. Each configuration would
exist once for each earlier disk. If a node has no shared budget and can restore only one more disk,
any number of backups allows exactly what one does. So a configuration takes every backup without
counting it, and dominates all those choices. A counterexample takes only the backup that it restores.

### Answered messages

A follower that answered a request and one that never received it often reach the same state later.
The first has the quorum mark and the second has the message, so neither dominates, and a set doubles
with each gather. If delivering an answered message again would change nothing, the configuration
keeps a copy, and so dominates the other.

The assumption is that the copy never has an effect. It is checked in every configuration that has the
copy. If it fails, messages to that receive are consumed in the next pass.

### Symmetry

Node states contain member ids, so symmetric nodes do not have equal states. A member is
**anonymous** while the state is invariant under every permutation of the anonymous members of its
family, and its set is written as if it were the family's last member. Members in the same situation
then share one set, and one of them acts for all.

Steps commute with permutations, so only a global step can break the invariance. The search tests
the step's messages and events against swaps, and gives the lowest free ids to the members that they
distinguish. It then sorts the named members by their first global steps, which merges states that
differ in the order of naming.

### Merged groups

With several replicated groups the search has two levels. The state of a group is a decoupled state of
its replicas. An outer search takes the groups as members and their global steps as moves. A move that
sends nothing out of the group, emits nothing and spends no budget is local there, so the rounds and
elections of different groups are never interleaved. The argument is that of decoupling, applied twice.

A state of a group stands for many views, so groups are not merged if the scenario has a pair
invariant, a global invariant or `expect_views`, or a group invariant beside nodes that are not
replicas. Symmetry applies inside each group, under the assumption that no replica's id occurs outside it.

## Memory

When its tables outgrow `--cache`, the search keeps only the sets of the states that await expansion.
An expanded state then leaves a 128-bit fingerprint and its last step, so it still stops its exact
repeats and still yields a schedule. If the waiting states need more than a sixth of the cache, the
search takes them in batches, and explores all that follows from one batch before the next. Both lose
subsumption, and so cost time and raise the state count.

The memoised steps of node states are dropped when they pass the size of the cache, and so are the inner
tables of merged groups. The states of nodes and groups stay for the whole search; a node state is a list of
chunks that it shares with others. The log's largest searches use about 1.5 times the cache, and those of merged groups up to 3 times.

A restart leaves a node only its disk and the checker's header, so its moves are memoised under those. One in 32 of the reused ones is compared with a run of the node.

Every step of the first 200,000 node states is run twice to detect nondeterminism, and of one in 16
after that.

With several threads the order of expansion varies, and with it the state count, by a few states, and
the reported peak. The verdict does not.

## Counterexamples

A violation is reported only with a concrete schedule. Each node follows the path under its real id
and records how it reached each configuration. The multicover solver picks one for each node, and
their steps are merged and replayed on the concrete semantics. If the replay does not fail, the result
is incomplete. The peak of messages in flight is measured on such schedules too, for the eight states
with the most messages, so it is a lower bound with a witness.

## Evidence

The differential tests expand every search state into concrete states and require exactly those of an
unreduced search, with the same verdict and `sometimes` properties. Each random protocol runs with all
reductions, and with one of their 4,096 subsets on two threads with a tiny cache. Each planted defect
must be detected. A second family runs on real nodes, where a seed selects the requests, the faults and the local functions. It covers counted replies, inert steps, separate leaders and
the reductions of ids, and compares the tuples of all nodes' fields with the least budgets that reach them.
 `decoupled::compare_with_reference` makes the same comparison for any scenario;
the log, two-phase commit, the lease and the whole store have such tests. Those of the log cover
collected backups, and the checker's `shapes` tests cover held messages; the random protocols lack both.

```sh
cargo test -p pavane-checker --lib decoupled                                  # 200 seeds
cargo test -p pavane-checker --lib --release ten_thousand_random -- --ignored # over 10,000 protocols
cargo test -p replicated-log -p metastore --test engines
cargo test -p two-phase-commit -p lease --lib decoupled_search
```
