# Stateless nodes let `init` add a durable node a second time

**Found by** a model that wrote none of the code, following leads from a review.

**How it showed.** An added durable node lost its disk. Stateless nodes, a majority of the cluster, restarted with empty directories and the manifest from before the addition.
`init` there issued a second permit, and the node served without its confirmed write.

**Cause.** `init` takes a node for new if a majority with current disks does not know it. The empty directory of a stateless node is always current.

**Fix.** Only durable nodes count, and a majority of them is required.

**Test.** `stateless_majority_does_not_show_that_an_added_node_is_new` in `unreplicated_nodes.rs`.

**Cost.** An addition needs a majority of the durable nodes to answer or have their directories here.

**Open.** A cluster without any durable node has only stateless ones to ask. The permit is [pending](added-permit-precedes-majority.md) until that majority has stored the addition.
