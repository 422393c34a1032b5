# Rejoin after a restart

## Problem

A restarted replica may have an old or empty disk, and cannot tell. Its earlier process may have
sent a vote or an acknowledgement that is still in flight. Call each process an *incarnation*.

## Options

| Option | Result |
|---|---|
| Trust the disk | Loses commits at 3 replicas with one old disk (mutation `skipped-rejoin`) |
| Ask a quorum for its term and log, then vote | The old incarnation's reply completes another quorum afterwards (mutation `rejoin-by-asking-a-quorum`) |
| Ask the leader, without a new entry | A majority still votes for the candidate that the old incarnation voted for (mutation `rejoin-without-a-new-entry`) |
| An entry that names the nonce, committed without the replica | Safe, but every log then holds member ids and nonces, and the replica learns of the commit only from one more round |
| **Any entry created after the request, committed without the replica** | Chosen |

The entry need not contain the nonce. What matters is that it was created after the restart, and
that only the new incarnation learns its position. The request is an instance of the new
incarnation, whose address contains the boot nonce, so the leader's reply does both.

## Why it is safe

Let the leader of term T commit entry E, created after the restart, with a majority M that excludes
the replica.

- No leader of a term above T was elected before the restart, or M would not have acknowledged.
  So everything that the old incarnation acknowledged is before E, or can no longer be committed.
- A candidate for a term above T that has the old incarnation's vote fixed its last position before
  E existed. Every member of M refuses it, so it cannot win, and the new incarnation may vote in
  that term again.
- The vote in T itself needs no rule: a replica that holds E refuses every candidate for T.

## Without a voting majority

All replicas vote, so the winner has the most up-to-date log. One round is not enough. Its votes can
be collected over any length of time, each from an incarnation that has just lost its disk, while
the group keeps committing and never has more than one such replica. Two rounds with the same
incarnations prove that all of them were alive at one instant. The pre-vote is the first round and
the vote is the second, in one instance: a voter that restarts in between has no frame for the
ballot. That saves a round over "vote, then confirm".

A voter is admitted when it holds the winner's first entry, not when it votes. Otherwise a majority
of empty replicas could elect one of their own before they have copied the log.

## Can the wait for all replicas be shorter?

Not for an odd size 2f + 1 that tolerates f lost disks. A candidate that has heard from all but m
replicas, k of them not voting, has missed a commit if m + min(k, f) reaches f + 1. With k ≥ f that
forces m = 0, and with m + k ≤ f an ordinary election succeeds. An even size could spare one
replica, which is not worth a third election rule.
