# Stale messages

## Problem

With symmetry and deferral, the log at 3 replicas (2 elections, 1 write, 1 restart) was unfinished at
13 million states and still growing 1.4 times a level, although it had only 4,016 node states and 466
messages. A vote request or append that a replica never took stays in flight for ever, since it would
start a new frame and so is never dead. Each finished round therefore multiplies the states by the
subsets of replicas that it missed.

## Options

| Option | Result |
|---|---|
| Never deliver a message that changes nothing | Sound, and already part of deferral. It does not merge a replica that answered with one that did not. |
| Deliver every such message at once | 1,545,353 states. Unsound: an empty disk or a later entry gives the message an effect. Used only to see whether the gain was worth having. |
| Deliver it if it changes nothing in every recorded future of its destination, and confirm afterwards | 1,971,030 states, in the second pass. |

The second and third row ran on different revisions of the protocol (the second with pre-votes), so
they are not a ratio. On one revision, `catch-up-3` falls from 346,028 to 23,035 states. Two-phase
commit has no such messages and runs a single pass.

## What the sound version needed

- **Budgets in the query.** While a restart remains, an empty disk revives almost everything. The
  future excludes transitions whose budgets are exhausted, and old disks once none can exist.
- **Symmetry.** Only one state of each orbit has recorded transitions, so the future is a graph of
  shapes, and the message is tried under each alignment of its ids with the state's.
- **Results that do not depend on the order of queries**, because traces are rebuilt by expanding
  states again, also after a checkpoint. Sharing a root's result with its whole future would have
  been cheaper and broke that.

Trusting the first pass is planted as a fault in the tests, and the random protocols catch it. The
shipped scenarios that were tried needed at most three passes. Refuting a pass early was considered
and not built: a whole optimistic pass is smaller than the final one and finds nearly all transitions.
