# Reductions for ordinary shapes, and gathers with a predicate

A register with 13 backups, 3 writes, 1 timeout and 2 restarts takes 36 decoupled states, and small edits made it unfinishable.
The times are single runs of a test build on 4 threads of a loaded AMD EPYC virtual machine, with a limit of 10 s.

| Edit | Without the reduction | With it | Reduction |
|---|---|---|---|
| Each backup sends an empty notice | Over 21,198 states | 36, 0.9 s | Held messages |
| The primary keeps the maximum of the notices | Over 7,041 | 455, 0.9 s | Held messages |
| Each reply is its sender's id | 172, 2.0 s | 172, 0.7 s | Pooled replies |
| A join of sets of ids | 172, 1.2 s | 104, 1.5 s | Pooled replies |
| A predicate over Boolean replies | Over 71, in 12 s | 1,812, 1.2 s | Pooled replies |
| A repair timer with unlimited starts | Infinite | 248, 0.4 s | Unlimited starts |

**Held messages.** The first idea was to drop a message that has no effect in any state. That covers only the empty notice, and
needs an assumption about all future states. Holding needs neither.

**Pooled replies.** The guess that ids alone are the problem was wrong: one value for each sender finished already. Several values
split the anonymous members in each gather. A result that keeps the ids, and an `ordered` family, still enumerate subsets.

**Unlimited starts.** A network with set semantics would have changed every engine, and the stateful one's memoised moves. A copy
that the receiver keeps would count as fair after the sender has stopped, and so hide deadlocks. The sender now remembers what it has sent, and
only the continuation uses real starts. A timer with a gather would need its ids renamed, and is diagnosed instead.

**Predicates.** Both engines store replies in one order, which needs a monotone predicate. Rejecting other predicates would need the
same test as supporting them, so a reply that fails the test is an ordinary step. A predicate that read the role would make storing
a reply depend on every other step, so that is a compile error.
