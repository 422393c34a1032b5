# A restored group elected no leader after one replica had imported its image late

**Found by** a model that wrote none of the code, testing restores.

**How it showed.** Two replicas imported their images, served and stopped. The third then imported its image. With all three running, the group never recovered.

**Cause.** A recovery took one restored replica beside two that had followed a leader for a partial restore. Only an append of a leader showed that they belong to the same one.

**Fix.** The proposal of a recovery has the time of the restore after which its candidate became a voter. A replica with an imported backup of that time ends its restore, as it does for an append.

**Test.** `late_import_takes_part_only_in_a_recovery_of_the_same_restore` failed since the replicas did not vote. It also covers another restore. The scenario `late-import` returns a replica to the disk with its import, and catches the mutation.

**Cost.** 8 bytes in each proposal.
