# Checkpoint passes instead of snapshots

## Problem

Compaction needs a copy of the state. A shard holds about 50 MB (500 MB at ten times the keys), the
loop may not stall for more than a few milliseconds, and memory may exceed the data by 100 bytes a key.
The log also needs a way to rebuild an empty replica, and every extra procedure there multiplies the
state space at 13 replicas.

## Options

Compared on paper.

| Option | Against |
|---|---|
| Encode the state in one step | Stalls for the whole size |
| `fork` | Page-table copies and copy-on-write faults in 320 processes; I/O inside the core |
| Persistent maps, written by another thread | Slower writes at all times, more memory for each key, threads inside the core |
| Fuzzy snapshot files, as in ZooKeeper | A second file format, and a transfer protocol with its own crash points |
| Fuzzy chunks inside the log (chosen) | The state crosses the network on every pass; changes must be physical |

With chunks in the log, the log protocol has one mechanism: copy entries. A follower that is behind the
source's first entry replaces its log with the source's suffix. That is safe by Raft's own argument: a
prefix is dropped only after the end of a pass is committed, so every electable replica holds that pass.

The same choice removes the overlay of uncommitted changes. The leader changes its state in place. If it
is deposed with uncommitted changes, it drops the state and applies its log again. That is slow only for
a node that has just lost leadership, and costs nothing for each commit.

## Details that were wrong at first

- A sequence cannot be written front to back during a pass, because new elements arrive at the back and a
  rebuilt copy would have a hole. Chunks run from the end to the start.
- A `Logged` field ignores changes until its chunk arrives. A field added by a later build has no chunk in
  an older pass, and would have ignored its changes for ever. The start of a pass now lists its fields.
- The offset below which the write-ahead log may be deleted must come from the state that was synced, not
  from memory: otherwise a crash recovers a sequence whose spilled payloads are gone.

## Queues in a pass

On one shard, the retained global log (256 MiB) and the outcomes are nine tenths of the state, and
passes rewrote them although the log held the same bytes as changes a few seconds earlier.

| Option | Against |
|---|---|
| Keep the log from the oldest retained commit, and replay changes from before the pass | A new interface in the core, and a phase in which only some changes apply |
| End the pass only when everything older than its start has been trimmed | Conflicts and prepares lengthen the log without trimming, so the pass might never end |
| Write the queues at a sixteenth of the speed (chosen) | A pass lasts until the history turns over, or for 16 times its size at worst |

A pass notes the ends of the queues when it starts, and writes backwards from there. A rebuild gets the
newer elements from the changes, and trimming removes the older ones from the other side, so under load
about a seventeenth is written at a `checkpoint_ratio` of 1. Phased passes have chunks of a quarter of the
size, so with them the queues are slowed by 4.

## Phased passes

The fleet's disk sustains about 550 MB/s, and whole passes doubled its bytes
([fleet-on-one-machine.md](fleet-on-one-machine.md)). They also kept up to four times the state on each replica,
64 GB in all, so rarer passes did not fit. With P for the size of the state, compared on paper for the reference workload:

| Option | Bytes for each byte of changes | Longest log | Against |
|---|---|---|---|
| Whole passes, continuously | 2 | 4 P | |
| Whole passes after 3 P of changes | 1.33 | 5.5 P | 88 GB |
| Each pass writes an eighth of the keys, and the log is kept for eight | 1.5 | 3.4 P | Rewrites keys that have just changed |
| The same, skipping entries by their version | No better | | A skipped entry's change must stay in the log for a further cycle |
| Each entry keeps the phase of its last change (chosen) | About 1.25 | 3 to 3.5 P | Three bits for each entry, and a scan of the table in each pass |

This is the cleaning of a log-structured store, oldest first, without an address in each entry. A pass selects the phase
that follows its own. An entry changed just now is therefore due in seven passes, and every eight after that, with no update
at a rewrite. Followers then need not apply chunks to stay in agreement, and agreement matters: two leaders with different
phases for one entry could both skip it. For the same reason an entry from a whole pass of version 0.1.0 gets the phase of a change.

Other fields are small and go in every pass. The store's queues and clients go in phase 0 only, so their slowdown fell from 16
to 4: a long pass now lengthens the retained log.

Together with shorter commits, the fleet's writes at 206,000 commits a second fell from about 1,200 to 690 MB/s, and the preload
of 10 million keys from 33 to 15 s. The two changes were not measured apart; the commits shrank by 12%.

A weakness remained. In a fault run with a cold restart every 48 s, the replicas that were inspected freed no segment. The likely
cause is that the pass of phase 0 lasts until the retained history turns over, about 55 s at that load, and that each new leader
begins it again. Each record of a pass now ends with its cursor, and whoever applied that record continues from it.
The first version had a bug that loses data: a leader noted that a pass was phased only when it applied its start, not when it
wrote it. If its successor ended the pass, it took one phase for a whole checkpoint. Writer and applier must keep the same state.
