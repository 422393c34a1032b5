# An adoption replaced an acknowledged entry

**Problem.** In a group with witnesses, a candidate compared its log with a witness's at the pre-vote, and again between its pull and the reply, but not between
the pre-vote and the pull. An append of the current leader could arrive there. The candidate acknowledged it, and then replaced it with the witness's entry of an
earlier term, so a committed entry was left on a minority. The candidate must also stop trusting that leader before the reply, as it does when the leader dies.

**Found** by reading, in search of a scenario for the rule about known commits. It needs five replicas, two elections and a third pre-vote. It was not shown on processes,
where the pull usually starts in the turn of the pre-vote. The first scenario passed, because no invariant counted the copies of a commit, and a loss needs a third election.

**Fix.** `adopt_entries` refuses the reply unless the log still ends before the entry that the pre-vote reported.

**Test.** `witness-superseded-adoption-5` requires that a majority keeps each commit. Its mutation is `adoption-after-a-later-append`.
