# Assigning a held lease again did not change its time to live

Found by a model that wrote none of the code, checking recorded histories of leases.

## Symptom and cause

A second `assign_leases` with a `ttl_ms` of 60,000 succeeded, and the lease still expired after 2,000 ms. A node kept a held lease without
comparing its terms. An assignment also went only to the node that its index selected, although a handoff or an earlier list of names may have
put the lease elsewhere.

## Fix

A node transfers a lease to itself if the two values differ. The gateway first asks each node for the hashes of its leases, and sends a name to the
nodes that have it. Of two policies for one lease, the later generation stays. Sending all names to all nodes was rejected: that is 10,000 names
times hundreds of nodes for each request.

If a handoff moves the lease between those two rounds, the new terms apply when it next reaches the node that got them.

## Test and cost

`assignments::an_assignment_changes_the_terms_of_held_leases_wherever_they_are` in the store's simulation. Each assignment moves 8 bytes for
every assigned lease to its gateway.
