# Several rounds in flight

## Problem

A leader took its next batch only after the previous one had committed. That adds half a round to each of a commit's two logs, and one late round delays
every later batch. A model of the messages and syncs, with 1.5 ms one way and 8 groups, gave a p50 of 18.7 ms with one round in flight and 15.5 ms with a window.

## The protocol

| Question | Chosen | Rejected |
|---|---|---|
| What an acknowledgement carries | Nothing, as before. It covers the synced prefix up to its round, so a quorum stays a count | The follower's synced index. The checker would have to enumerate the members of a quorum |
| A round without an entry | It names the leader's last entry, and waits for the follower's earlier writes | An acknowledgement without the disk. Its outputs would still wait for the earlier entries |
| The commit index on disk | One cell, written with each entry. If it is absent, the log is from 0.5.0 or earlier, and the old inference holds | A field of each entry: it changes the log's type, the chunks and the backups |
| An append that overtakes another | Buffered and stored when the gap is filled; the next round acknowledges it | A frame that waits for the gap: a blocking point in every round of every scenario, for a case that one TCP connection never has |
| A backup's hold | No batch commits during it | Draining the window first. The backup has only committed entries, so that gains nothing |

A round of reads used to count as idle, which made each replica announce its commit, and each other replica sync that. With smaller batches such rounds are common, so only a heartbeat counts now.

The checker found one stall. With `catch_up_buffer_bytes = 0`, all replicas, the leader's own too, can drop a reordered append, and the group waits for `step_down`.
The default buffer is eight windows.

The window multiplies the states of the whole store. `whole-store` had reached 25,000 states after 270 s and was still growing, so it keeps one round in flight,
and smaller scenarios have the default window.

## Measurements

One 32-core AMD EPYC virtual machine with one disk, 1,000 processes, five full replicas, the reference workload on 1 million keys. A build that changed its variant every 3 s
of one load, in random order, ran three times. A cell has the mean of a variant's last two seconds in each run, in ms. No commit failed, and no answer was wrong.
The host withheld 1.2 to 2.1 cores in all wide runs and in the first packed one, so the wide figures show only large effects.

| Packed (8 groups) | 25,000/s: p50 | p99 | 150,000/s: p50 | p99 | Cores at both rates, with the load generator |
|---|---|---|---|---|---|
| One round in flight | 12.7, 12.0, 12.7 | 23, 25, 25 | 25.6, 17.7, 16.1 | 49, 29, 34 | 11.8; 14.6 |
| The window alone | 14.8, 11.7, 12.4 | 28, 25, 29 | 18.3, 14.7, 18.5 | 30, 28, 35 | 11.5; 14.8 |
| **With an interval of at least one sync** | 13.0, 11.5, 12.6 | 22, 20, 26 | 23.2, 15.2, 16.9 | 37, 28, 33 | 12.2; 14.7 |
| That, without the batch schedule and its holds | 11.5, 10.9, 11.7 | 23, 19, 23 | 21.7, 14.9, 16.9 | 34, 26, 32 | 11.8; 15.0 |
| Without deferred followers | 14.2, 13.7, 14.0 | 24, 22, 23 | 24.7, 16.3, 18.0 | 44, 25, 36 | 12.2; 15.9 |
| Without both | 12.9, 11.7, 13.4 | 22, 18, 24 | 17.5, 17.4, 17.0 | 35, 29, 35 | 12.8; 16.0 |
| Without the congestion term | 14.9, 13.6, 14.1 | 25, 27, 28 | 25.8, 16.7, 18.6 | 42, 31, 39 | 12.7; 16.5 |
| Twice the budget of calls | 13.3, 12.3, 12.7 | 27, 22, 21 | 22.7, 13.4, 17.1 | 37, 39, 36 | 11.7; 17.3 |
| Half the budget | 14.5, 12.3, 13.0 | 20, 18, 18 | 28.3, 14.7, 15.9 | 44, 24, 70 | 9.2; 14.4 |

| Wide (64 groups) | 25,000/s: p50 | 150,000/s: p50 | p99 | Cores at 150,000/s |
|---|---|---|---|---|
| One round in flight | 72, 27, 32 | 43, 33, 66 | 80, 57, 176 | 18.7 |
| The window alone | 105, 51, 28 | 50, 36, 93 | 203, 68, 223 | 19.4 |
| **With an interval of at least one sync** | 126, 28, 38 | 35, 42, 309 | 72, 117, 1,151 | 18.7 |
| That, without the batch schedule and its holds | 31, 25, 29 | 61, 35, 67 | 140, 66, 122 | 20.4 |
| Without deferred followers | 83, 100, 75 | 74, 83, 686 | 173, 167, 1,602 | 20.4 |
| Without both | 90, 108, 62 | 50, 43, 144 | 99, 87, 585 | 21.4 |

At 200 commits a second the packed p50 was 2.9, 2.9 and 3.6 ms with one round in flight, and 3.1, 3.0 and 3.2 ms with the window.

**On one machine the window gains nothing measurable.** A round there is one sync, and a follower has one write in flight, so a batch waits at the follower instead of
the leader. The disk is the roofline: it serves about 40,000 requests a second, three for each sync, and both layouts reach that at 25,000 commits a second.
The gain can come only from the network's part of a round, which these runs lack.

## Pacing

One interval was meant to replace the batch schedule and the deferred followers. **Both stay**, because the wide layout is slower without them:
its p50 about doubles without deferred followers, and it needs 1.7 more cores without the schedule. The schedule costs the packed layout about 1 ms at 25,000/s.

The interval got a third term instead. With syncs of duration S, batches every T < S wait T/2 at the leader and S/2 at the follower, so T = S is as fast and sends fewer messages.
Two changes to it followed these runs, and are not in the tables:

- It had shared the slow decay of the other terms, and the wide layout's sequencer was seen at 13 ms. It now follows each round.
- Between machines whose round trip grows with the packet rate (2.6 ms at 6,000 a second, 8 ms at 22,000), four rounds in flight would cost more than they save. The term
  therefore includes twice the time by which the median round exceeds the shortest.

Half the budget of calls saves three cores at 25,000/s. It was not adopted: by calculation it doubles the interval of 64 groups on separate machines.

## Wrong guesses

- That few messages in a round still identify a single client. With a window every arrival can have its own round, so only the rounds that overlap no other count.
- That `mixed-backups-3` would notice a log without commit indices. It drops the unproven entries instead, so `full-window-2` bounds their number.
