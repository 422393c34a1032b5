# The reference semantics and its tests

## Problem

The projection inserts labels and activations, merges statements across arms and lets a data message
stand for a label. Its own tests list the cases that its author thought of. It needs an oracle that
knows none of these mechanisms, and programs that nobody chose.

## The form of the semantics

| Option | Outcome |
|---|---|
| A small-step semantics with out-of-order rules (a name may step under a branch if it can in every arm) | Not built. The rule for stepping under a branch is the merge again, so the oracle would repeat the idea that it should test, and it needs a product with the explored states. |
| One sequential path; each frame's history is a prefix of its restriction | Chosen. Names share no variables, so histories do not depend on the interleaving, and the interpreter is an ordinary one with a `choose`. |

When a decider has stopped, the path may take any arm. That looks too lenient: it accepts a name that
runs one arm's code before the decision. But the exploration is exhaustive, so it also contains the
execution in which the decider then takes the other arm, and that one fails.

The price is that interleavings between names are not compared, apart from data flow and the order of
one name's frames in the node's log.

## What failed

- **Searching for a path without pruning.** The first version let a frame stop at any action and tried
  up to 300,000 paths for each execution. A run of 200 programs did not end in 8 minutes. Letting a
  frame stop only where its observed history ends (or inside `within`), comparing each distinct
  execution once, and a limit of 20,000 paths brought the same 200 to 27 s, compilation included.
- **Unrestricted programs.** 153 of 200 were explored exhaustively within 20,000 states; the 20 with
  more than 150 behaviours took a third of all states and 4 of them finished. Seeds are now filtered by
  their number of paths, which costs no compilation.
- **Requiring completion under duplicates.** The duplicate budget also bounds retransmissions, so such an
  execution can end early. These scenarios now require only a prefix.
- **Deciding "can this program block by itself" without interruptions.** Seed 959 waits for one reply
  of an empty group, in the `else` of a `within` only, and was wrongly reported.
- **False reports of the trace check.** A `break` in a per-member loop was taken for the member's
  `return`; the store's two-phase commit showed it at once. Running that check on the random programs
  found four more causes in 10 of 10,500 programs: a cleanup and nested blocks with equal texts, a
  member that returns inside a call, and a member that is absent from a `par` block.

## What it found

- **A wrong projection**, within the first 80 seeds. A name bound by a group member could `return`, and
  the member took a message from outside the group as proof that it had not, although that sender sends
  regardless. The member then ran statements that the global program skips. Fixed in the compiler.
- **A deadlock by merging**, in 6 of 10,500 programs. A call that began every arm moved before the
  branch, whose decider was not active yet; the name that had to activate it blocked in the call first.
  A blocking statement now moves only past an active decider.
- **A dropped label**, in 1 of 10,500. A gather of all members counted as proof that whoever had sent to
  those members had started. With an empty group it completes at once, and a label that then overtook
  that name's start was discarded as late. Such a gather now proves only the group's own start.
- **Durable entries that were never reclaimed**, in 29 of the first 200 programs and 1,286 of 11,200.
  [A collector](durable-collection.md) now removes them, and a run fails if one remains.

## Conformance of any protocol

It reuses the path rule with sites in place of values. The global program is exported by the compiler
before projection, not parsed again: a second parser would have to reproduce the numbering of sites,
and would put `syn` into every node's build. So this check trusts parsing and name resolution. The random
programs do not, since they are printed from a tree of their own. Of the three planted bugs it sees
only wrong resume points: a dropped label makes a frame stop, which is a prefix, and the wrong merge is
planted in the source, where it changes the exported program too.
