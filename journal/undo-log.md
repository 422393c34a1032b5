# Undo instead of a rebuild

## Problem

The role runs ahead of its log. A leader that was deposed with one uncommitted batch dropped its state and applied the whole log
again. With one replica dead, a partition of 1 s stopped a shard of 4 million keys for 17 to 28 s, because only that leader could win.

## Options

| Option | Result |
|---|---|
| Keep the state, and rebuild only if a later leader overwrites the batch | Not built. It is free, but an isolated leader's batch is usually overwritten, and its steps after the last batch are in no entry |
| A second, committed copy of the role | Not built: twice the memory, and each change is applied twice |
| An overlay of uncommitted changes | Not built: every read and scan pays, and each type needs a merge |
| Each type returns the inverse of its pending changes, as bytes | Chosen for collections and the store. Bytes are part of a checker state, so the checker runs the same code and verifies each inverse |
| The same for `Cell` and `Logged` | Rejected: `*cell` is borrowed before the change is known, and `self.cell = Cell::new(..)` would drop the saved value with the cell |
| A snapshot and the changes since, kept beside the field | Chosen for those two. A batch costs one copy of its changes, and restoring is a replay |

There is one undo record for each uncommitted batch, so a pipelined log needs no change here.

Four cases still rebuild. A replaced collection has been moved away, and a migration has consumed its input. The first record after a change of
types changes how records are read. A later leader may commit the remaining fragments of a split record, whose first ones its writer has never applied.

## Cost

Instructions of the shards for each request, from Callgrind on x86-64 with `request_cost WORKLOAD replicated`, on 0.5.0 without and with this
change alone. One replica a group, without I/O; 768 puts a round over 64 shards, so batches are small. One run each, since the counts do not depend on load.

| Workload | Before | After | |
|---|---|---|---|
| `reference` | 11,030 | 11,352 | +2.9% |
| `puts` | 14,660 | 15,190 | +3.6% |
| `puts`, each of which also evicts an outcome and a commit (`outcome_window=64 retained_bytes=65536 min_retained_bytes=16384`) | 16,257 | 17,761 | +9.3% |
| `transactions` | 256,570 | 261,785 | +2.0% |
| `puts`, unreplicated | 10,197 | 10,357 | +1.6%, mostly other inlining |
| The sequencer, in `puts` | 544 | 564 | +3.6% |

The third row is the steady state of a full shard. About half of its increase is `memcpy`: of the replaced value, and of the history's dropped segments.
Freeing those segments only after the commit would save the second copy, but needs a further method on `Durable`. Followers record nothing.
Letting the buffer's capacity decay, instead of following the last batch, saved 80 instructions a put there, but the checker refuses code that reads a capacity. Throughput was not measured.

The partition above now stops the shard for 1.1 s (one run, on a shared and overloaded 32-core machine).

## Wrong guesses

- Undo records were expected to multiply the checker's states. `restarts-13` has 13,787 instead of 13,853, and `empty-rejoin-13` 22,574 instead of 23,111.
- The first test of the store on the log passed without the change: it compared applied indices 500 ms after the leader stepped down, when
  a short log had been applied again. It now compares them in each tick.
