# Each lost lease postponed the acquisition of all others

Found by a model that wrote none of the code, checking recorded histories of leases.

## Symptom and cause

A storage node that kept losing one short lease acquired none of its 20 other free leases in 30 s. At each loss it set a new timer for
every lease that it did not hold, which replaced the pending one.

## Fix

The holder collects the keys that it has received or lost, and the node schedules only those. That also removes a scan of all policies at
each loss. Keeping the earlier of two deadlines was rejected, since a role cannot read a timer's deadline.

## Test and cost

`assignments::repeated_losses_of_one_lease_do_not_postpone_the_acquisition_of_others` in the store's simulation. It has no cost.
