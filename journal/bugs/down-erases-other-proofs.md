# `down` erased the restart proofs of other directories, and failed on another user's file

**Found by** two models that wrote none of the code, testing separate machines and the operating system's limits.

**How it showed.** `down` in the operator's directory stopped no node, but erased the proofs of those that ran on the same host. A later crash of one of them stopped its group beside a dead machine.
And an empty file of another user under the name of one proof made every `down` fail, before it had erased the others.

**Cause.** `down` erased the path of every node in the manifest, and returned at the first error.

**Fix.** It erases the proofs of the nodes that have run from its directory, and tries all before it reports an error. An entry of another user is void anyway, so it is no error.

**Tests.** `down_erases_only_the_restart_proofs_of_its_directory` and `foreign_entry_at_the_path_of_a_restart_proof_does_not_fail_down_as_root` in `processes.rs`.

**Cost.** None.

**Open.** The foreign file still leaves that replica without a proof, which it logs, so it rejoins as after a reboot. A random name would not help: the same user can fill `/dev/shm`.
`down` in a copy of a data directory still erases the proofs of the original.
