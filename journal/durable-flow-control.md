# Bounding durable messages

## Problem

An endless one-way durable loop added 76 bytes in each iteration to the mailbox of a member that was slow,
was blocked or had returned. To an unreachable member, it grew the sender's table of unacknowledged messages.

## Receiver

Only the last option of each table was built. The others were rejected by reasoning.

| Option | Verdict |
|---|---|
| Refuse a message past the limit | Instances share a channel. One refused index holds the channel's floor, so each later message of other instances stays in the deduplication row: the leak only moves. |
| Store the message and send nothing | An unacknowledged message is a root, so the collector would never reclaim a receiver whose message was withheld. |
| Store the message and answer with a deferral | Chosen. The channel has no gap, and the sender knows that its copy is no root. Retransmission polls for the acknowledgement. |

Deferred messages can fill the 256 that a retransmission repeated on each channel, which would keep another
instance's lost message from ever being repeated. A second batch therefore rotates through the rest.

## Sender

| Pause when too much is outstanding for | Verdict |
|---|---|
| The role, or the channel | Stops unrelated instances, among them the one that would unblock the receiver. |
| The instance | Stops the other blocks of a `par`. An address does not identify its instance either: counters repeat between procedures. |
| The receiving frame | Misses a loop that binds a name or makes a call in each iteration. |
| The sending frame, then its caller | Chosen. A frame waits only for messages that are earlier in program order. |

A congested caller first paused all its children. A `par` block that had ended then stopped the block that would
release its receiver, so only children that start during the congestion are paused.

The windows are volatile, so no stored format changed. After a restart of the sender, a frame sends until its next
deferral, or one more `unacknowledged_limit` to an unreachable node.

The price of any bound: a program that needs a longer queue waits for ever, such as one whose receiver is released
only after the loop. A quorum loop stops once a failed member is `unacknowledged_limit` messages behind. Dropping
those messages would break exactly-once delivery, so the limit is large, and is a parameter.

## Ended frames

A message to an ended frame looks like one that overtook the start, so flow control alone would pause its sender for
ever. A tombstone for every frame would cost a sweep for every instance. The compiler therefore marks the parts
that receive in a loop or make calls, and the procedures with `return;` or a region. Only there can a name end while
a sender continues. A restored frame of such a part always leaves one, since it does not know whether a child did.
Of 1,500 random programs, 36% now leave an entry for the collector in some schedule. Before, 14% of 11,200 did.

## The deduplication table

It keeps one row for each part and each start of a sender that sent to that part. No row is dropped.

- **For a node, no row can be proved useless.** The sender can return with a disk of any age, which holds a message
  that was unacknowledged then and delivered since. The receiver must tell it from a message of a start that it has
  not heard of. Nonces are random, so only the set of past nonces does that.
- Ordered nonces would let one watermark replace the rows. But an old disk repeats a counter and a clock can step
  back, and the receiver would then acknowledge and discard new messages.
- The rows of a part that the build lacks are needed again after a rollback.
- **For a replicated sender a watermark is possible, and is not built.** Terms only grow, so a leader could announce that
  no message of an earlier term is unacknowledged. It would save one row of about 50 bytes for each election and part.
  In exchange, a group that is restored from backups would lose every message until its term passes the watermark.
