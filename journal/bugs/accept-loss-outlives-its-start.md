# An old `accept-loss` accepted every later loss

**Found by** a model that wrote none of the code, testing backups. Another found the second trigger, testing the operator's commands.

**How it showed.** `accept-loss` had once been run after a copy of the data directories. Much later, one replica lagged and the other two
restarted with empty directories. The store served without a problem in its status, 198 of 200 acknowledged keys were absent, and a
lease was granted twice. In the second trigger, a replica moved back to a machine that still had an unused marker of `accept-loss` for it.

**Cause.** A replica kept `accepts_loss` for the life of its process, and one replica's flag waived the check for the whole group. The
sequencer's own guard compared `restore_time_ms`, which every emptied replica raises. The marker did not name the process that it was for.

**Fix.**

- A replica drops its acceptance when it becomes voting.
- An acceptance covers only its own replica. Dropping it at the admission is not enough: a replica can vote in the recovery and then
  be cut off, while the others commit and later lose their disks. Dropping it at that vote would make every split vote need another
  `accept-loss`. A replica that has not been voting since its start has acknowledged nothing since, so its own acceptance stays true
  however long it is kept.
- The sequencer uses an acceptance only if `operator_time_ms` exceeds every time that a shard has recorded. Comparing with its own
  stored time would fail when its own state is what was lost.
- A marker records the generation that it is for, and is void once the node has [moved](moved-back-directory.md). The same holds for
  `restore`, whose backup may contain directories that moved nodes left behind. `accept-loss` marks the nodes that start in its directory,
  also those without any file left, and no longer those that have moved away. Ignoring the marker of every other generation was
  rejected, since a changed port or a restore onto new hosts would then void it.

**Tests.** `replica_that_has_served_since_its_acceptance_accepts_no_later_loss` in the log's simulation has the first trigger.
The scenarios `emptied-after-acceptance-3` and `partly-accepted-loss-3` of the log, and `loss-after-acceptance` of the sequencer,
each with a mutation that restores the old rule. `replica_that_returns_to_a_machine_inherits_no_accepted_loss` and
`accepted_loss_covers_moved_replicas_and_those_that_left_no_file` are in `crates/metastore-cli/tests/cluster/moved_nodes.rs`.

**Cost.** `accept-loss` must run on the machines of the lost replicas, as its output has always said. Running it on one surviving
machine no longer suffices. The marker of a node that has moved has version 2.
