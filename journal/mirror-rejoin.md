# How a mirror with an empty disk returns

A mirror stores the sequencer's uncommitted entries during the sequencer's own round, so that a rollback of the sequencer's replicas loses no released cut.
Each round and each election needs a majority of the mirrors too. This entry settles two rules before they are written in `replicated-log`.

## Problem

The first design said that an empty mirror answers no election until it stores a round that a majority of the mirrors committed without it.
It also let a winner adopt the highest record that the mirrors' votes contain. The first rule was only reasoned: the Stateright model of the design emptied all mirrors
or rolled back the replicas, but never did both in one execution.

## Method

The model got three steps: one mirror loses its disk, while its earlier vote and acknowledgements still count; a leader admits it; and a candidate survives a resumed snapshot of the other replicas' memory.
Each search has three mirrors, one emptied mirror and one rollback, of disks or of memory. One replica stands for the whole group, except in the last row. The properties are that no released entry is replaced, and that no read is stale.

| An empty mirror | Rollback | Appends; campaigns | Result | States |
|---|---|---|---|---|
| Counts at once | Disks | 1; 1 | Replaces a released entry | |
| Acknowledges at once, and votes once admitted: the first design | Disks | 1; 2 | Complete | 5,802,346 |
| The same | Memory | 1; 1 | **Stale read** | |
| Counts in nothing until any committed entry admits it | Memory | 1; 1 | Stale read | |
| Counts in nothing until an entry that was created after its start admits it | Memory | 2; 1 | Complete | 21,297,292 |
| The same | Memory, and a candidate survives | 2; 1 | **Replaces a released entry** | |
| The same, and candidates adopt before the vote | Memory, and a candidate survives | 2; 1 | Complete | 30,386,086 |
| The same | Disks | 1; 2 | Complete | 7,206,103 |
| The same, with three replicas | Disks | 1; 1 | Complete | 16,021,593 |

## The counterexamples

- **Acknowledging at once.** Mirrors A and B store a released entry, and A loses its disk. The resumed leader, which lacks the entry, completes a round with A and C. So only refusing elections is not enough.
- **Admission by any entry.** The resumed leader admits A with an entry that it committed before the snapshot, which gives the same round.
- **Adoption from the votes.** A candidate has A's vote, and A loses its disk. The resumed leader admits A through B and C. B then votes, and the candidate adopts B's record and leads.
  A has forgotten its vote, so the old leader still commits with A and C. The replicas' `rejoin` is safe from this because the admitting entry makes a majority *refuse* each earlier candidate. A mirror that hands over its record refuses nobody.

## Decision

A mirror follows the rules that replicas already have, and differs only in the quorum that counts it and in what it keeps.

1. Without a restart proof it counts in no vote, round or read, until it stores an entry that the leader created after its request and committed without it.
2. It refuses a candidate whose log is behind its record. The candidate learns that in the pre-vote and adopts the entries before the vote, as it does from a witness.

## Not checked

Liveness, two emptied mirrors in turn, the replacement of a mirror, `restore` and `accept-loss`. The model is not the shipped code, so each failing row needs a mutation of the log that a scenario catches.
