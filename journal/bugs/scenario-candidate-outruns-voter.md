# In a scenario, a stale candidate kept its term above that of the only possible leader

**Found by** the scenario `election-during-pull-2`, once its continuation gave each armed timer [its own duration](timers-share-longest-duration.md).

**How it showed.** A replica campaigned just before its own leader's entry arrived, so the other replica had the longer log. A denied vote raises no term. The stale candidate then stayed
several terms ahead, both campaigned at the longest backoff, and no election succeeded for 30 virtual minutes. Before, the first timers had been so long that it gained no such lead.

**Cause.** A cluster cannot do this: after a term without an entry, a candidate asks for pre-votes, which raise the voter's term. `always_suspect_leader`, which only scenarios set,
turned that rule off for ever, so that a search can hold several elections without pre-votes.

**Fix.** That flag postpones the rule only until the backoff reaches its maximum, after three failed terms. A node's behaviour is unchanged.

Raising the term at a denied vote, as Raft does, would also end the race. It would change a cluster's elections for a defect that they do not have.

**Test.** That scenario fails without the change.

**Cost.** None.
