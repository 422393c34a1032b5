# Without pre-votes, a group never recovered

**Found by** a model that wrote none of the code, testing the log.

**How it showed.** With `use_pre_vote = false`, two of three machines restarted, and the group had no leader from then on.

**Cause.** The one voting replica campaigned without end. Each campaign postponed its own `recover` and refused that of the others.

**Fix.** A replica uses the pre-vote whenever its term has no entry. Refusing the parameter would have broken topologies that set it.

**Test.** `group_without_pre_votes_recovers_after_a_majority_restarted`.

**Cost.** With that parameter, one more round after a split vote.
