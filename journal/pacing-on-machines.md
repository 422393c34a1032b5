# Pacing on separate machines

## Questions

One machine has no network delay, and its packets cost no tunnel's time. So it cannot answer these:

1. Which of the pacer's terms, the batch schedule and the deferred followers make the pipelined log slower than release 0.5.0 on 200 cores?
2. Which event loop saturates first in the packed layout?
3. Why does the log's reader fall behind with 16 groups, and not with 32?

The answers: none, a shard's leader, and two faults in the path of a log read, which caused the loss of throughput.

## Method

42 virtual machines with 198 cores on shared hosts, which stole 15 to 31 cores, with TLS and the reference workload. A temporary build of 064d53d5 changed its constants every 2 s
of one load, in a balanced random design. A regression on the logarithm of each slot's percentiles, with a term for each 8 s, gave the effect of each change by itself.
Its standard error is 1 to 3% for the p50, and 2 to 7% for the p99. No answer was wrong.

## Pacing

Cells are the p50 and the p99 of a quarter of a second, in ms, without and with the change. Packed is 16 groups of three full replicas and two witnesses.

| Change | Wide, 206,000/s | Packed, 330,000/s | Packed, 500,000/s |
|---|---|---|---|
| No backoff of the pipeline term while rounds queue | 29.7, 66; 30.0, 70 | 22.9, 53; 22.9, 50 | 27.2, 77; 26.9, 92 |
| One round in flight | | | 27.2, 77; 26.0, 102 |
| The sequencer at half a round | 29.7, 66; 29.3, 77 | | |
| No congestion term | 27.7, 67; 31.8, 75 | | |
| Twice the shards' budget of calls; three times if packed | 27.6, 65; 28.8, 69 | | 27.0, 89; 25.6, 85 |
| Four times that budget | 27.6, 65; 32.9, 78 | | |
| Shard batches of 8 ms instead of about 4 | | 21.6, 51; 24.3, 51 | |
| No batch schedule for shards | | 22.4, 50; 23.0, 52 | 25.9, 91; 27.4, 89 |
| No batch schedule for the sequencer | | 23.0, 53; 22.8, 50 | 26.8, 102; 26.6, 80 |
| A lead time of 0.15 or 0.2 periods instead of 0.5 | 36.4, 69; 37.5, 70 | 22.4, 50; 23.3, 52 | 29.6, 96; 30.7, 122 |
| No deferred followers | 29.8, 71; 29.6, 70 | | |
| 25 times the bypasses of a late follower | 35.1, 66; 37.8, 72 | | |
| Gateways at 2 ms, or at 0.3 of their budget, instead of unpaced | 30.5, 74; 30.5, 68 | 22.0, 55; 23.4, 50 | 27.5, 97; 25.6, 84 and 28.8, 73; 32.2, 129 |
| No I/O threads | 30.7, 73; 28.7, 68 and 35.6, 67; 37.3, 70 | 22.8, 51; 23.0, 51 | 26.9, 97; 26.4, 83 and 29.5, 114; 30.9, 114 |

**No constant was changed, and no mechanism was removed.** No change gains in both percentiles and in every run, and each mechanism pays in some layout, deferred followers [on one machine](pipelined-log.md#pacing).
The last column's reader was on disk for most of each run, which accounts for its spread. Shorter batches lose what they save: the tunnels took 36 cores in the wide layout, more than shards and gateways together.
Without leadership transfers the wide layout had 28; 73 ms in one run, against 30; 87 with them and 29; 88 for release 0.5.0.

The p50 follows the sequencer's round. In one run that round took 8 to 17 ms for the first 24 s, instead of 3 to 4, and the p50 was 42 to 82 ms. The cause is not known, and the leader did not transfer.

## The log's reader

A log of each page showed two faults.

**A truncated page discarded the window.** A group may return an eighth of a response's 4 MiB. After a stall of 50 ms its commits are one run of the log, which exceeds that. The reader
took the short page as a sign of larger entries, dropped up to 31 pages in flight, and began again with one. That happened 21 times in 16 s at 600,000 a second. A page's task now requests the rest itself.
That alone did not suffice: at 510,000 a second the reader kept up for 15 s, fell behind the 1.4 s that memory holds, and then lagged by 30 s.

**Each span of the archive was decoded from its own first entry.** That entry is about two commit latencies before the span, whose 256 KiB are only 20 ms of a busy group. So the leader decoded each entry several times,
which raised the latency, and with it the overlap of the spans that it wrote. Spans from an overload loaded at 200,000 entries a second on an idle cluster, against 1,000,000 for others.
At 950,000 offered, leaders were 99% busy and 2 million commits failed. Consecutive spans now share one scan. Larger spans were rejected on paper: an overload's overlap is tens of megabytes.

One machine receives 415 to 480 MB/s through its tunnel, and an entry has 370 bytes. So no single reader can follow 1,200,000 commits a second here.

## Wrong guesses

- That the pacer's backoff or the window's packets had slowed the wide layout. The earlier difference was within that between two runs.
- That the I/O threads raise the p99 under steal. Five of the first six comparisons said so, until the regression had a term for the hosts' drift.
- That `reply_bytes_per_second` limited the reader.

## Results

A second set of 42 machines ran both fixes against release 0.5.0, three times each and alternately. The fixes were not timed apart there. Cells are medians and ranges, and no answer was wrong.

| Groups | Offered | 0.5.0: thousand commits/s; p50; p99, ms | Stolen cores | With both fixes | Stolen cores |
|---|---|---|---|---|---|
| 64 of five | 206,000 | 204; 35; 118 (117–126) | 20–24 | 204; 34; 90 (70–186) | 24–31 |
| 8 | 206,000 | 204; 24; 70 (62–166) | 17–20 | 204; 24; **116** (101–329) | 17–24 |
| 16 | 515,000 | 496; 32; 242 (158–304) | 21–23 | 506; 33; 243 (122–554) | 21–28 |
| 16 | 900,000 | 724; 132; failed commits in all runs | 18–26 | 807; 72; failed commits in one | 17–22 |

Groups of 0.5.0 have three replicas, and the others two witnesses besides. At 515,000 the reader's greatest lag fell from 3.9–6.7 s to 0.4–1.1 s. At 900,000 it still reaches the disk.

**A regression of the packed layouts' latency is not excluded.** The p99 with 8 groups was worse in two pairs of three. At 25,000 a second with 16 groups the p50 followed the steal:

| Build | Stolen cores: p50, ms |
|---|---|
| 0.5.0 | 14: 11.8 and 19: 15.0 |
| Without witnesses | 11: 12.1 and 26: 21.6 |
| With witnesses | 21: 19.1 and 28: 32.8 |

The new build met more steal in most pairs. It may cause that itself, since each wakeup of an idle core waits for the host. A round that needs all three full replicas is the other suspect.
Varying the witnesses' engagement within one load would separate the two, and was not tried.

One run of 32 groups at 515,000 had 33; 119 ms with 13 loaded gateways, and 38; 177 with 26. Offered 1,350,000 they committed 759,000 and 917,000, with millions of refusals.
One start failed on a race of `up` with a node that reopened, which 8517c869 fixes. Two runs were stopped for lack of time, and the wide layout has no sweep.
