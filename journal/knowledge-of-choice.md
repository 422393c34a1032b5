# Knowledge of choice

## Problem

A name must learn a branch exactly when its behaviour depends on it, on a network that reorders
messages even between one pair of names. The textbook full merge assumes ordered channels, so it
accepts programs that go wrong here.

## Options

| Option | Result |
|---|---|
| Broadcast every label | Kept behind a switch. One two-phase commit among 600 nodes sends 606 messages for 2 shards and 792 for 64. |
| Structural full merge of per-name syntax trees | Rejected on paper. It merges `recv y; recv z` with `recv z`, although `z` can overtake `y`. `break`, `continue` and `return` also make the continuation of an arm non-local. |
| "The send lies inside the arm" as the test for evidence | Rejected on paper. It is too strict for `if x { return; } a -> b.y`, where the message after the branch does prove the arm. |
| Dominance: the arm dominates the receive | Rejected on paper. The statement after a loop is dominated by the `break` arm, yet its message can overtake that of the last iteration. |
| Options on a control-flow graph, with reachability | Chosen. 6 messages for 2 shards and 192 for 64; the 2 and 64 labels go to the shards of the transaction. |

The chosen rule: an option is evidence if it is a receive, and no arm that lacks it as an option can
reach it under the same address. Arms with any other option get a label. Labels are then ordinary
actions, and the inference runs again until it adds none, so its last round verifies the result.

## What the first design missed

- **A loop that the name takes no part in.** Treating its branches one by one puts a label in the arm
  that stays in the loop, once for each iteration. The loop is now one choice among its exits.
- **A sender that acts only in the exit arm.** Its one action is certain, so it never learns the
  branch and sends at once, without a loop index. Its message is no evidence inside the loop.
- **The start of a name.** Sending the activation at the binding fails for `let b; let c; call p()
  with b, c`, because `b` cannot learn `c`. It now precedes the name's first statement.
- **Bindings.** The first version reported an error when an active name needed a name that was bound
  later. Two of the first 64 tests were natural programs of that kind, so the binder now sends the
  binding. The error remains for names of different group members.
- **Identical arms.** Merging single actions left 10 label points in a test whose arms were the same
  loop; the loop alone has 4. Compound statements and calls now merge too, and it has 4.
- **Moving too much.** Reading the rule again showed two faults that no test had hit. A call that
  moved before the choice could block the binder that had to activate the call's other name. A
  `return` inside a region could move into a step that was not the frame's last. Both are excluded.
- **Senders outside a group.** After `if h.(x) { return; }`, with `h` bound by a member of `g`, a
  multicast to `g` counted as evidence of the other arm, although its sender skips the choice. The
  member ran on after the return. A message now proves only choices that its sender follows.
- **Quadratic cases.** Copying the option set at each choice made a chain of 5,000 early returns
  allocate 8.1 GB, and its test ran for over six minutes in a debug build, which is how macros are
  built. Persistent sets with a summary of their properties allocate 0.8 GB. Separately, cloning a
  state for each of its steps made a `match` of 5,000 arms allocate 1.3 GB; it now takes 0.5 GB.

## Not done

- A label that ends a request-reply loop is unnecessary when the next message causally follows the
  last reply. Proving that needs a causality analysis that timeouts defeat, and it saves one message
  for each loop.
- A name that is bound before a loop costs one activation. Starting it with the message of iteration
  0 would make the start depend on the index, which the node's static tables cannot express.

## A bound on the rounds

Each round analyses the whole body, and added one binding message. Mutating real programs never showed
a slow input, but 250 names that each bind the next and exchange 250 messages took 14 s, and the number
of rounds grows with the pairs of names. After 64 rounds, a round now adds every missing binding, and
128 rounds are the limit. That program takes 7 s. With 5,000 messages it takes 144 s.

Names were not the only such product. In an unoptimised build, as cargo builds macros, each of these took
more than 30 s: 250 names that each need a label at 5,000 early returns; 3,000 variables that are live
across 3,000 receives; 3,000 steps inside 60 scopes. The generated code of the last two is itself
quadratic, so no faster algorithm helps. All passes now charge one budget of steps, before the work where
its size is known, and a procedure past 3,000,000 is refused. The warning about partial gathers searched
from each gather anew; sharing the visited nodes took 5,000 gathers from 19 s to 2 s.
The slowest of 17 such shapes now takes 14 s unoptimised on a shared machine, and the input above is refused after 9 s.
