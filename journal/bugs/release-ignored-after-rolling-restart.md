# A release had no effect after a rolling restart of the storage nodes

Found by a model that wrote none of the code, reviewing [the generations](late-duplicate-releases-leases.md) before their release.

## Symptom and cause

Handoffs carry a policy through a rolling restart, but every node forgot the generation of its instructions. The next release got the
generation 1, which is below that of the policies, and was acknowledged without effect.

## Fix, test and cost

A node's generation also covers each policy that it receives. Storing the generation would give the storage nodes a disk that can be lost.
`assignments::a_release_covers_the_leases_that_were_handed_off_through_a_rolling_restart` in the store's simulation failed before the fix, which has no cost.
