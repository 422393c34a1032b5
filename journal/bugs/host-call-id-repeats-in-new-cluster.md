# The host calls of a replicated role had the same ids in every new cluster

**Found by** a model that wrote none of the code, testing the manual as a new user.

**How it showed.** A host used the id as an idempotency key in storage that outlived the cluster, and skipped a write that it had never made.

**Cause.** The id was the boot nonce and a counter. The nonce of a replicated role is its group and term, and terms start at 1.

**Fix.** On a node, the id ends with a random number of the process. A stored frame keeps its id, so repetitions still have the same one.
The cluster id would not tell apart two clusters that were restored from one backup.

**Cost.** 8 bytes for each id.

**Test.** `calls_of_a_replicated_role_have_other_ids_in_another_cluster`.
