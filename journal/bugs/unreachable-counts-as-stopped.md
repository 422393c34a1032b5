# `certificates` skipped an unreachable node

**Found by** a model that wrote none of the code, testing reconfiguration. After a gateway had moved away and its new machine was paused, a rotation
of the authority on the old machine succeeded without it. The gateway kept accepting a revoked client certificate.

**Cause.** Any pid file without a process meant `stopped`, and a stopped node is assumed to start from the local `tls/`. A move leaves that file behind, and `rsync` copies it.

**Fix.** `stopped` needs all of: the pid file, no process, a local address, a directory of the current generation, and a host that refuses the
connection. Deleting the pid file at a move was rejected, since the move may happen while this machine is down. Writing the generation into the pid file
would break `kill $(cat ...)`.

One case remains: two data directories on one host, where one is a full copy of the other, both take a node that is really stopped for their own.

**Siblings.** `restore` and `accept-loss` made [the same assumption](restore-beside-paused-peers.md).

**Test.** `pid_file_that_a_move_or_a_copy_leaves_does_not_prove_a_stop`.

**Cost.** A moved node whose directory was deleted shows as `unreachable` until its next start.
