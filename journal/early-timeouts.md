# Timeouts behind labels

## Problem

In `if s.(busy) { return c.(0); } s.(x) -> c._: u32 timeout (T) else { ... }`, `c` first waited for a label from `s` without a
timeout. With `s` dead the handler never ran. Bindings and activations from a dead node had the same effect. Seven tests on
production nodes with one dead peer all failed.

## Options

| Option | Result |
|---|---|
| Refuse every such program | It refuses the ordinary way to handle a crash. |
| Always take the first timeout behind the label | With `if a.(ok) { receive, timeout else {}; b.{ commit } }` a slow label would commit an aborted transaction. With `continue` in the block, the name misses the loop's exit and repeats for ever. |
| Fire the timeout early where no guess is needed, and refuse the rest | Chosen. `#[await_labels]` selects the unbounded wait. |
| Merge identical handlers of all arms into one | It would keep all names on one path in that case. Not built. |

A name cannot tell a dead decider from a slow one, so any solution lets it leave the decider's path. The checker runs the
projected code and explores this. The reference semantics follows one path, and reports such a mismatch as undecided.

## Consequences

- A skipped label no longer proves that another name has started, so later messages to that name are buffered, not dropped.
- The binder activates a name whose first wait has a timeout. Before, the sender did, which is the node that may be dead.
- A name that misses the exit of a loop repeats it until its own code leaves. One of about 1,900 random programs could choose
  never to leave, and its search did not end. Refusing such loops would also refuse bounded retries, so they stay legal, and the
  generator gives them `#[await_labels]`.
- A timeout inside a call or `par` block belongs to a child frame that does not exist yet. The parent waits for that duration and
  then starts the child, so the handler runs after twice the duration. Starting the child at once would run code of an unknown arm.

## Callees in another block

A macro cannot see them, so a label still disabled their timeouts. Giving every such call an early timeout would change the
machines of programs that have none. Each procedure instead exports three bits about each participant's first timeout, and a call
behind a label asserts in a constant that they are clear. The bits pass through nested calls and `par` blocks.
