# The checker judged two kinds of frames by their procedure, not by what had happened to them

**Found by** a model that wrote none of the code, comparing the checker's verdicts with the manual and with clusters.

| How it showed | Cause | Fix |
|---|---|---|
| A durable helper that waited for ever with a lock was no leak, because another procedure, which never ran, called it inside `within` | Each procedure that a region can reach was exempt | A node's state lists the durable instances in which it has interrupted a region. The continuation exempts a frame only if some node lists its instance |
| A failover never expired a `wait` after `watch_leader`, so its timeout arm was not explored | The default budget went only to procedures in which the replicated role has a part | A node's state lists the frames that watch a leader, and their timeouts have that budget. A permanent failure of a replica now turns it on too |

Exempting only the frames whose root can reach them through a region would still excuse a region that was never interrupted. Giving the budget to every `wait` with a timeout would have
enlarged each search with a failover.

An interruption still excuses the frames of the other regions of its instance. The default budget is still one timeout, although a change of leader expires all that await it;
`a_leader_change_expires_every_timeout_that_awaits_it` shows that.

**Tests.** `a_region_that_was_not_interrupted_hides_nothing` and `a_leader_change_expires_a_wait_that_watches_the_leader`.

**Cost.** Of the quick scenarios, only `read-after-sequencer-failover` grew by more than a fifth, from 1,375 to 2,544 states.
