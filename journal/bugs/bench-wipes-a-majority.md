# `metastore bench` wiped every replica of a shard

**Found by** a model that wrote none of the code, testing the clients.

**How it showed.** A schedule named the three replicas in three steps. All three directories were deleted, and the report had no
violation.

**Cause.** The check for a minority counted the nodes of one step.

**Fix.** It also counts each replica of the group that is down or does not vote. Waiting for the rejoin instead would shift the
schedule, and so change the measurement without notice.

**Test.** `wipe_is_refused_while_another_replica_does_not_vote` in metastore-cli.

**Cost.** A schedule can no longer wipe one of three replicas while another is killed.
