# An assignment undid an acknowledged release

Found by a model that wrote none of the code, checking recorded histories of lease requests.

## Symptom and cause

`release_assigned_leases` and then, within 200 ms, `assign_leases` of other names left all old leases held. A release kept the policies and
set one flag for the node, which the assignment cleared.

## Fix

The flag is gone. A release removes the policies, and a node releases every lease for which it has none. Each policy has the generation of its
assignment, so one that a handoff delivers after a release is dropped. A mark on each policy without a generation could not tell such a
policy from one of a later assignment.

The same state had three more faults: [running transfers](release-misses-running-transfer.md),
[late attempts](late-duplicate-releases-leases.md) and [postponed acquisitions](acquisition-starved.md).

## Tests and cost

`assignments::an_assignment_directly_after_a_release_revives_no_other_lease` in the store's simulation, and the scenario
`release-during-handoff`, which catches `released-policy-is-passed`. The messages to storage nodes have changed.
