# `restart` and `move` stopped a serving group

**Found by** models that wrote none of the code, testing reconfiguration and the operator's commands.

| Showed as | Cause | Fix |
|---|---|---|
| With one replica cut off from its peers, `restart` stopped a second one | A replica counted if it answered and voted | While the group has a leader, a replica counts only if it has no problem or its leader's, and leads no earlier term |
| `move` and `restart` both passed the majority check | A lock request that failed counted as granted, and renewals were not checked | A majority of each group must confirm the lock. The command renews it directly before it stops a replica or publishes a placement, and fails if the confirmations had a gap of 10 s |
| `restart` stopped the only replica that reached both others | Followers exchange no messages, so their status showed no broken link | A replica pings the others directly when its lock is taken. The command waits up to 5 s until one remaining voter has answers from a majority |

Requiring that the other replicas serve was rejected: a problem of the replicated role, which followers repeat, would forbid the restart that deploys its fix.
A confirmation only before the stop would not do, since another command may have taken and released the lock in between.

A relayed link does not count, since its relay may be the next node to stop. The status alone would be up to 2 s old.

**Tests.** `replica_that_is_cut_off_does_not_count_in_the_majority_of_a_restart`, `restart_and_move_refuse_the_only_replica_that_reaches_both_others` and `request_without_a_response_grants_no_lock`.

**Cost.** Three more requests to each replica of an affected group. While a link between two of three machines is broken, the third cannot be restarted.
