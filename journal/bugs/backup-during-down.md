# `backup` reported success for an inconsistent copy

**Found by** two models that wrote none of the code, testing backups and containers. If the nodes stopped during the first copy, or ran in another
container, `backup` exited with 0 "with a pause of 0 ms". The restored cluster never served: `shard-0 is behind the sequencer`.

**Cause.** The second copy ran only if the command saw a node that it had to pause.

**Fix.** The second copy always runs, and includes directories that have appeared since the first. Meanwhile the command holds a shared lock on the
directory of each node that it has not found, so no such node runs or starts. Afterwards it verifies that each process is still paused and that no
file has changed. Letting `down` wait for the backup's lock was rejected: it covers neither a crash nor `kill -CONT`, and blocks a stop for the whole copy.

**Siblings.** `resume` or `down` during the second copy now fails the backup. SIGQUIT, Ctrl-Z and a blocked standard output left the nodes paused;
the command now handles the signals, and prints after it has resumed them. The backup had the stored `cluster.json`, which may be stale or lost; it now has
the placement that the local nodes know. `backup.json` is synced before it gets its name.

**Tests.** `backups` in `crates/metastore-cli/tests/cluster`, where a preloaded library stops the command at a chosen call, and
`node_that_cannot_be_signalled_does_not_count_as_stopped`.

**Cost.** A backup of a stopped or paused cluster copies the newest files twice. The pause includes one more listing of each directory.
