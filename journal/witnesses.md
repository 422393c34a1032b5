# Witnesses

**Problem.** At 200,000 commits a second, five copies are 392 to 402 MB/s on a disk that sustains about 400. With 8 groups of five the p99 was 212 to 615 ms;
with 8 groups of three, 241 to 279 MB/s and a median p99 near 100 ms. But a group of three survives only one failure.

**Roofline.** The values alone are 59 MB/s for each copy: 296 MB/s for five, 178 for three. A commit must be on a majority of disks, so three copies are the minimum.

## Design

Only the chosen options were built. The others were rejected by argument.

| Question | Rejected | Chosen |
|---|---|---|
| What does a witness store in a healthy group? | The term and index of each entry. That costs a message and a sync for each round, and may not count toward a commit anyway | Nothing but its base, which a probe advances ten times a second |
| How does the leader know that all full replicas have an entry? | Member ids in acknowledgements. The checker would enumerate quorums | A second kind of round, which only full replicas answer. It is still a count |
| Does a round of four full replicas wait for three? | Then commits are not stable, and a late round must send up to 100 ms of entries | It waits for all, so the leader keeps only its window |
| What does a long absence cause? | The witness builds the role and becomes a full replica. That needs a transfer, the memory, and an agreed demotion | Checkpoints are entries, so a witness that has stored a whole pass has a complete log. It then compacts as the leader does, and applies nothing |
| Who leads if only a witness has the newest entries? | The witness, until it can transfer. That is a second kind of leader | A full replica copies the entries between its pre-vote and its vote |
| When is a full replica late? | A multiple of the average round. A replica that stays slow raises that average | 10 ms plus twice the leader's own sync and round trip |
| Which nodes are witnesses? | A selection after the placement (built, then removed). With 10 groups on 15 machines, four groups share five machines, so no selection is even | The last replicas of each group. The placement balances each class |

## Hazards

- A witness's log looks like a compacted one, but begins with no checkpoint. `lacks_checkpoint` keeps catch-up and repair from taking its base.
- A round of the full replicas can end after a later round of a majority. Only its own entries are then stable.
- A witness never campaigns, but must still send pre-votes. Otherwise one with a higher term would ignore its leader for ever.
- The transport delays the messages to followers that a round did not need. It would delay the probes too, so it is off in a group with witnesses.
- The checker must keep the kind of a node in its state, or symmetry would exchange a witness and a full replica. It shares a byte with an older flag, so stored traces keep their hashes.

The checker found no bug in the design. Its first counterexample was a wrong invariant: a role's first record is a checkpoint, so a full replica may begin at index 1.
Scenarios for three rules of adoption came later, and one of them exposed [a bug](bugs/adoption-replaces-acknowledged-entry.md). `witness-adopted-epoch-3` covers the copy of the epoch,
and `witness-replacement-3` that of the generations. No mutation covers the refusal of a chunk that contradicts a known commit, without which an assertion stops the replica.
That needs five replicas, a write, three candidates, two catch-ups and a heartbeat. Even without the heartbeat, the search was at depth 10 after 100 s on four threads.
A mutation that disables adoption survived `witness-failover` and `witness-failed-minority`. The first checks no progress, and only misses a reachability goal.
In the second the group does progress: the witness proposes a recovery, and `pull_from_candidate` makes the full replica catch up. With that call disabled too, the checker
reports no progress. That path needs entries of the current term, so it does not replace adoption. `witness-adoption-progress` excludes `recover` from the fair procedures.

Later, `witness-lost-disk-3` found a bug that needs no witness: one old disk can stop as diverged during a recovery ([since fixed](bugs/late-entry-diverges.md)).
A scenario of three elections with partial adoptions was incomplete after 70 s, and was replaced by one with a single election.

## Measurements

One 32-core virtual machine at a load average of 27 to 43, **unoptimized builds**, `put.toml` with its preload, alternating runs. The figures are sums over the shards' processes. No answer was wrong.

| Layout and rate | Witnesses | Written, MB | By the last two replicas | Anonymous memory, MiB | CPU, s | p99, ms |
|---|---|---|---|---|---|---|
| 1 × 5, 20,000/s for 10 s | 0 | 557, 519, 587 | 220, 204, 232 | 830, 813, 822 | 11.8, 10.6, 12.9 | 25, 32, 50 |
| | 2 | 416, 420, 426 | 69, 58, 71 | 547, 543, 552 | 9.7, 10.7, 10.3 | 39, 25, 31 |
| 4 × 5, 5,000/s for 8 s | 0 | 717, 737, 851 | 249, 262, 308 | 776, 773, 770 | 27.6, 28.2, 34.0 | 16, 19, 10 |
| | 2 | 717, 805, 818 | 62, 58, 29 | 587, 542, 509 | 25.3, 29.9, 29.8 | 14, 12, 10 |

Near the packed layout's rate for one group, witnesses save 25% of the bytes, of a possible 40%, and a third of the memory. They still wrote 30% of a full copy, since
rounds are often late on a busy machine. At a low rate they saved no bytes, against the guess: the full replicas wrote more. The likely cause is padding,
because all three now sync every round. The fleet at 200,000 commits a second was not measured here, and `witness_delay` is not tuned.

## When to engage

One rule served both placements: engage after 10 ms plus two usual rounds, and release after two prompt probes. It was wrong for each, in opposite directions.

| At 206,000 commits a second, alternating in one load; p50 and p99 in ms | Released | Always engaged |
|---|---|---|
| 39 virtual machines: a shard's round | 4.1; 23 | 3.1; 9 |
| Its commit p50 | 29.6 | 26.4 |
| One machine: a shard's round | 2.6; 12 | 3.3; 13 |
| Its commit, and the disk's MB/s | 22; 46, at 256 | 26; 55, at 395 |

Separate machines are noisy one at a time, for minutes. There a probe is now late after 3.3 ms plus two rounds, and the release takes 30 prompt probes. If a tenth of the probes are late,
the witnesses are engaged 96% of the time, and 3% if a thousandth are. On one machine both timeouts are three times as long, [since the witnesses share the cause](one-machine-tail.md).

| Rejected by argument | Against |
|---|---|
| Each leader compares both modes | On a shared disk it does not see what its witnesses cost the other groups |
| Always engaged on separate machines | A steady network would lose the saving of bytes |
| One rule with the short timeout | One machine would stay engaged |

**The costs:** on one machine, the round during which a full replica stops takes about 45 ms instead of 15. On separate machines, each election or late probe costs 3 s of five copies.
`slow_full_replica_delays_only_one_round` had one case with limits of 30 ms and 1 s. It now has one with 30 ms and 4 s, and one with 70 ms and 1 s.
The checker runs the policy of one machine. The other only stays engaged for more probes.
