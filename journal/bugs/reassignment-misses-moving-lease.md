# An assignment missed the leases that moved during it

Found by a model that wrote none of the code, testing recorded histories.

## Cause

A gateway sends new terms to the nodes that had the lease at its survey. If one had passed it on by then, the old terms went round the ring. Likewise,
an acquisition that came before the previous holder's release waited a quarter of `ttl_ms` for its next attempt.

## Fix

After a failed acquisition a node reads the lease. It passes its policy to the storage node that holds it, or tries again within 200 ms if the lease is
free. Repeating the survey was rejected, since a survey can miss a moving lease altogether. Sending all names to all nodes takes 53 MB on the fleet.

## Tests and cost

`an_assignment_changes_the_terms_of_leases_that_move_during_it` in the store's simulation failed before the fix.
`leases_that_are_dealt_to_other_nodes_directly_after_their_release_are_acquired_at_once` was written with it. Each failed acquisition takes one read.
