# `move` outdated the last complete log beside a replica that was rolled back

**Found by** a model that wrote none of the code, recording clients' histories under overlapping faults.

**How it showed.** One replica of three returned to a file system snapshot, learned of that from a peer, and reported `its stored data is lost`. Another was down. `move` of that one succeeded, and the group did not serve again.
With a witness, the outdated directory had the only copy of acknowledged commits. If the snapshot also had the restart proof, the replica reported nothing, and the result was the same.

**Cause.** Without a voting majority, `move` and `replace` count the surviving disks. They asked only the runtime, which knows the node's own markers, and not the log, which knows its peers' announcements.

**Fix.** A replica with that report does not count. The commands also refuse if a witness has dropped entries beyond the log of every other full replica that answers, which needs no report.
I first made that comparison only without a voting majority, and tested only the function. A model that wrote none of the code repeated the case with the restart proof: both survivors vote there, so the command still succeeded. It now applies to every group without a leader, and to `init` with a new host.
That version read the witness's first index, which a compaction also advances. A further model showed that it refused the move of a dead leader beside a witness with the complete log. A witness now reports `log_dropped_index` only if it lacks a checkpoint.

**Tests.** `dead_replica_is_not_moved_beside_one_that_has_learned_of_its_rollback` in `lost_machines.rs`, and `entries_that_a_witness_has_dropped_need_a_running_full_replica` in `majority.rs`.

**Cost.** In those states the dead replica must return, or the loss must be accepted, before a move.

## The move of a running leader

A model that wrote none of the code tested that version on processes. 194 random rounds with three and five replicas lost no key, and the comparison refused none. It found two gaps.

- The comparison was skipped beside a leader, even if that was the moved node. A follower resumed a snapshot with its restart proof, voted, and copied the log at 70 to 100 Mbit/s. In 3 of 11 runs, `move` of the leader succeeded before the copy had ended, and only the outdated directory had some acknowledged commits.
  It is now skipped only if another replica leads. The command reads the witnesses first and the full replicas afterwards, since without a rollback the later `log_last_index` is never below the earlier `log_dropped_index`.
  Independently, [a follower that lags](lagging-replica-counts-as-serving.md) no longer counts toward the majority. The test is `leader_with_the_last_complete_log_is_not_moved`.
- After `accept-loss`, the refusal advised accepting the loss, and omitted `--accept-loss`. The test is `refusal_for_dropped_entries_names_the_option_for_an_accepted_loss`.
