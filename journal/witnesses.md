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

The checker found no bug in the design. Its one counterexample was a wrong invariant: a role's first record is a checkpoint, so a full replica may begin at index 1.
No mutation covers three rules of adoption: the refusal of a chunk that contradicts a known commit, the copy of the epoch, and that of the generations.
