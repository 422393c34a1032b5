# `down` erased the restart proofs of other directories, and failed on another user's file

**Found by** two models that wrote none of the code, testing separate machines and the operating system's limits.

**How it showed.** `down` in the operator's directory stopped no node, but erased the proofs of those that ran on the same host. A later crash of one of them stopped its group beside a dead machine.
And an empty file of another user under the name of one proof made every `down` fail, before it had erased the others.

**Cause.** `down` erased the path of every node in the manifest, and returned at the first error.

**Fix.** It erases the proofs of the nodes that have run from its directory, and tries all before it reports an error. An entry of another user is void anyway, so it is no error.

**Tests.** `down_erases_only_the_restart_proofs_of_its_directory` and `foreign_entry_at_the_path_of_a_restart_proof_does_not_fail_down_as_root` in `processes.rs`.

**Cost.** None.

**A second fix.** `down` in a copy of a data directory still erased the proofs of the original. A proof now has the file ids of the directories from which it was written, and `down` keeps one that has neither of its own.
The foreign file also left its replica without a proof. A start now writes the proof under a random name, and keeps that if it cannot rename it. Each start lists `/dev/shm` and deletes the node's other proofs,
so that a start from a copy still voids them. A user who fills `/dev/shm` can still prevent the first proof.
The tests are `down_in_a_copy_of_the_directory_keeps_the_restart_proofs`, which was expected to fail, and `entry_that_occupies_the_path_of_the_restart_proof_does_not_void_it`, which failed with two different ids.
