# Replicas served a rolled-back log although their restart proofs showed the loss

**Found by** a model that wrote none of the code, testing the known issues.

**How it showed.** The replicas were killed, and their volumes returned to a snapshot, or `rsync --inplace` put back a copy from the last second. No machine rebooted.
The store served `counter=0` after 200 and repeated positions. The logs ended at 10,869, and the proofs in `/dev/shm` said 73,051.

**Cause.** A proof with a later offset counted like a missing one. The progress record had returned with the log, so the directory was current, and the start overwrote the proof.

**Fix.** The proof repeats the progress record, with its start number and the id of its directory. A start that finds an original record with a lower start number or offset in that same
directory first writes the proof's record durably. The ordinary verdict then finds the log outdated, also after a reboot, and the current directory can still be put back.
A snapshot from before later starts without writes stays current. Nodes with the only copy of their data keep a proof too.

| Rejected | Reason |
|---|---|
| Only change the verdict of this start | The next start, or one after a reboot, would find the rolled-back record again |
| Compare only proofs of the same start | Any snapshot from before the last start would pass |
| Compare whatever directory the node starts in | A trial start on a copy would outdate the original |
| Repair the record beside an unused acceptance | The new record would void it, and the operator would have to accept the loss twice |

**Not covered.** A reboot and `down` erase the proofs.

**Tests.** `rollback_with_the_markers_is_lost_if_the_restart_proof_shows_later_writes` and `rollback_within_one_start_is_lost_unless_it_is_accepted_afterwards`. The tests that
need a rollback or a power loss that no node can detect now erase the proof, as a reboot does, so that they still reach the comparison of histories.

**Cost.** The write to shared memory after each sync has 135 bytes instead of 24, and nodes with the only copy make it too. A proof of 0.6.0 is void.

**Two gaps** had [a fix of their own](permit-ignores-restart-proof.md).
