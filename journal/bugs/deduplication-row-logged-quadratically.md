# A backlog was logged again with each message

**Found by** a model that wrote none of the code, testing durable procedures under load.

**How it showed.** After an outage of 12 s, a receiver of durable messages exited at each start with `record length 475092043 is outside
the range`. 1,000 buffered rows of 1,000 bytes took a replicated group down, and 5,000 callers of one keyed instance ended a node.

**Cause.** Three rows held a growing list: the indices delivered after a gap, a frame's mailbox, and a keyed instance's callers. Each
addition stored the row again, and `Table` logged every version of a key, also within one record.

**Fix.** A `Table` logs the net change of each key. Each buffered message and each index after a gap has a row of its own. A keyed
instance no longer stores its callers, whose own links name it.

| Option | Result |
|---|---|
| Only log each key once for each record | Insufficient: a consumer that takes one message for each sync still logs its whole mailbox each time, and a mailbox above 256 MiB fits no record |
| Encode changed values and frames when the record is written | Rejected: a value without an encoding, such as a NaN, would panic outside its step, and its instance would not be suspended |
| Ranges of indices | Rejected: shedding can leave as many ranges as messages |
| Number the rows of a mailbox | Rejected: the checker rebuilds them from the live frame, so the key must follow from the message. It is the header |

**Siblings.** The table of unacknowledged messages already has a row for each. A frame's children are bounded by its `par` blocks.
[Tables that nothing logs](nested-table-leaks-memory.md) had the same buffer.

**Tests.** `crates/pavane/tests/storage/record_sizes.rs`. Before the fix, 200 buffered kilobytes logged 66 MB, 999 messages after a gap
4.1 MB, and 500 callers 4.2 MB. Each test also restarts the node and counts the effects.

**Cost.** Records have version 4 and frames version 3; earlier ones open unchanged. A change of a `Table` makes two allocations and an
insertion into a second tree; that was not measured. After a restart, a mailbox is in the order of its headers, not of their arrival.
