# A failover expired the timeout of a frame that waited for another role

**Found by** a model that wrote none of the code, testing the projection and the runtime.

**Symptom.** A lease manager drew a token from a replicated store, and then waited 15 s for the holder. A restart of the store
ended that wait, or a `within` around it, after 1.1 s. With 65 shards, a failover of shard 64 expired a gather from shards 0 and
1.

**Cause.** A frame remembered the groups to which it had last sent, even after their answer, and several groups as bits modulo 64.
A change of leader expired its innermost timeout, whatever that bounded.

**Fix.** The host records each group with the name that was sent to, and the generated code names the sender of the receive or
gather that ends a step. A change of leader expires only that statement's timeout, only for that name, and only while its reply is
missing. Asking the frame for the sender's member was rejected: the frame often no longer holds it, and holding it would change
fingerprints.

**Siblings.** `watch_leader` also expired a `within` around a `wait` without a timeout, and the timeout of a later receive.

**Tests.** `protocols/replicated-log/tests/hosted_roles.rs`.

**Cost.** A frame that gets its answer from another name than it asked, or bounds its call only by `within`, now waits its whole
duration after a failover. An entry is larger, and a step that sends to more than two groups allocates a list.
