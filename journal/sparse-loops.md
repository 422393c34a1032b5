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
