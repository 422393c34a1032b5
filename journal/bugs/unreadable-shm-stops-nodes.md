# No node started if it could not list `/dev/shm`

**Found by** a model that wrote none of the code, running nodes under systemd's restrictions.

**How it showed.** With the mode 000 or 1733, as under `InaccessiblePaths=/dev/shm`, every node exited with `Permission denied`, and `down` failed. 0.6.0 served.

**Cause.** A restart proof gets a random name if another user's file occupies its usual one, so each start lists the directory. That error was propagated.

**Fix.** If the listing is denied, only the usual name is tried. With the mode 1733 the proofs work. With 000 the node warns and rejoins, as beside a read-only directory. Other errors still fail the start, since a proof may expose a rollback.

**Test.** `restarted_replica_votes_although_it_cannot_list_shared_memory` in `crates/metastore-cli/tests/cluster/absent_replicas.rs`.

**Cost.** In such a directory, another user's file under that name makes the node rejoin.
