# Loops that skip a name

## Problem

In `while a.(more) { if a.(rare) { a.(1) -> b.x: u32; } }`, `b` counted every iteration, and needed a label in each skipped one.

## Options

| Option | Result |
|---|---|
| Rewrite it as an inner loop of skipped iterations | Statements after the `if` must be duplicated, and two such names conflict. |
| Do not advance the index in a skipped iteration | Calls, bindings and messages of other names in that iteration would share addresses. |
| Number the messages from `a` to `b` | It needs a single sender. |
| One counter for each such name, which the decider advances in each arm that involves the name | Chosen. The counter travels like any loop index. |

With 9 iterations of which 2 involve `b`, one label remains, at the exit. If some name needs the counter and no message
brings it, the body is projected again with plain iterations. A name with a receive timeout in the loop keeps its labels,
because they restart that timeout.

## Abandonment

Those labels also restarted `abandon_timeout`, so without them a volatile name was abandoned after 30 s of skipped iterations.
Keeping the labels wherever an iteration can block would undo the gain for most loops, and never abandoning the name would leak
it after a crash. The decider now sends a keepalive from a skipping arm, at most 8 times per `abandon_timeout`. The checker has no
clock, so it sends none, and still explores the abandonment.
