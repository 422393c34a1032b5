# A release missed the leases that were being handed off

Found by a model that wrote none of the code, checking recorded histories with failovers.

## Symptom and cause

After a release during a shard's failover, 8 to 21 of 60 leases were renewed for ever. The release started a second rotation of a lease
whose handoff was waiting. That rotation found no grant and removed the policy, so the successor got a grant with no policy and no timer.

## Fix

A lease has one rotation at a time, and its end schedules the next from the node's state. `pass_policy` also tells the successor that there is
no policy, and the successor then releases the lease. A running acquisition ends in a release in the same way.

A lost `pass_policy` had the same effect without any release: the lease was never handed off again. It is now sent up to three times, and a
grant that gets no policy within `coordinator_timeout` is released, after which its previous holder acquires it again.

## Tests and cost

`a_release_covers_the_acquisitions_and_handoffs_that_wait_for_a_shard` and `handoffs_continue_after_lost_policies` in the store's simulation,
and the scenario `release-during-handoff`. A handoff takes one more step at its successor.
