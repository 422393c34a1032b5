# Reclaiming durable frames

## Problem

A volatile frame gives up after `abandon_timeout`. A durable one must not, because its message may
only be late. So two kinds of entry stayed for ever, in 1,286 of 11,200 random programs:

- A message to a frame that had ended without it. The node cannot tell it from a message that
  overtook the frame's start, so it buffered it.
- A name that was bound inside an interrupted `within` or `scope`, and whoever waited for that name.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Expire the entry | Loses a durable message whose frame starts late. |
| Keep an ended frame until each message that it skipped has arrived, and cancel interrupted names | Needs a message for each withheld `?`, and a record of names that ended frames had bound. It changes the program points, so no stored frame would open. |
| Detect the end of every instance eagerly (credits, or Dijkstra-Scholten) | Extra messages and logged records for all durable instances, of which few leave anything, and more states in the checker. |
| Ask lazily whether the instance still runs | A frame does not know its instance: a name that a group member binds gets a new root address. A loop that runs for days would also keep all its garbage. |
| Ask lazily who holds the frame's address | Chosen. It costs nothing before an entry has waited for `abandon_timeout`, and changes no stored format. |

## Choices inside it

- **Addresses are found by scanning the stored bytes** for the marker of a member, as the checker does
  for symmetry. A stored frame holds its id, its callers, its children, its variables and its mailbox,
  so one scan gives every edge. A false match only retains a frame.
- **Every role is asked.** Following the senders of an instance would need records that outlive their
  frames. The price is that one unreachable node delays all collection.
- **A message buffered for a called frame** has an address that does not reveal its caller: see below.
- **A frame inside a `scope` is a root.** Abandoning it would skip the statements after the scope, which
  a failing condition can still reach. It follows that a collection never runs user code.
- **The checker does not run sweeps.** It has no clock, and by default it delivers durable messages
  without the table of unacknowledged ones. The random programs run on production nodes instead, with
  a timeout of a fifth of their own, so that sweeps race with every stage of an instance.
- **The checker still reports a started durable frame that no interruption explains**, although the node
  would collect it. It is usually a participant that never learns a decision, as after an old disk.

## Messages to called frames

Such a message first stood for every address with the same root, so it stayed while its instance ran. An
endless durable loop whose call timed out in each iteration held 204 entries after 200 iterations.

| Option | Verdict |
|---|---|
| Remember the ended frames | A sender may lag by any number of iterations, so no record can be dropped. It also misses a call that is never made. |
| Put the loop index into the address | Covers one level of loops, and stored frames would derive other addresses than their peers. |
| Announce each call to the other names | A message for each call and name, and more states in the checker. |
| Carry the derivation of each address | Chosen. The same loop holds fewer than 20 entries. |

A derivation is the caller's address, the site and the loop indices. The collector asks the innermost
running caller whether it is past that call, with the positions by which a frame classifies messages. If no
caller runs, the message stands for the outermost one. A durable frame or message grows by 5 bytes, and by
about 70 for each name of each enclosing call. Volatile instances and the checker carry nothing. Frames
and messages of version 0.1.0 have no lineage, and keep the first rule.

A whole lineage is quadratic in a recursion, so beyond 256 derivations a child first inherited none, and its late
messages stayed while the instance ran. It now inherits a summary: the outermost call of each name, and the calls inside
loops. Skipping a call is sound, since a caller that is past a call is past all that it leads to. Only a loop can
repeat a late message, so nothing accumulates. The format is unchanged. A recursion with a loop at every level
keeps all its derivations. The language tests and 77 random programs also pass if every child inherits a summary.

[Flow control](durable-flow-control.md) bounds the mailbox of an entry that stays reachable.

## Planted bugs

Each was planted in the collector by itself. A test in `crates/pavane/tests/language/collection.rs` fails
for each. The count is of the 77 random programs that `cargo test` runs.

| Bug | Random programs that fail |
|---|---|
| Nothing is collected | 8 |
| Unacknowledged messages are not roots | 33 |
| References from passive entries are ignored | 26 |
| A message for a called frame stands only for its own address | 6 |
| One round suffices | 4 |
| A reference that arrives between two rounds is ignored | 0 |

The last needs an address to move behind the probes of two consecutive rounds, so its test sets that order.
