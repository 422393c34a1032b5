# Assignment generations repeated after a restore

**Found by** a model that wrote none of the code, testing the operator's commands.

**How it showed.** `get_assignment_generation` returned 11 before a restore, and 1 after it. A release with generation 11, retried across the restore, freed a lease that was assigned later.

**Cause.** Generations were restored with the backup. Unlike versions, they got no lower bound from the time of the restore.

**Fix.** A shard reports at least its version floor as its last generation. After a restore every storage node is a new process, so the first request
needs a shard, which serves only once it has the new floor.

The floor alone was not enough. A request [without the sequencer](assignments-need-sequencer.md) skipped 2^32 generations, for which the floor of a restore needs 35 minutes.
It now skips 1,024. That exceeds whatever only the sequencer has stored, because some shard stores each multiple of 1,024 before the next generation is used.
The existing read of the shards carries that multiple.

**Siblings.** `accept-loss`, and a rollback of all disks, repeated generations too, and raise the same floor. Versions and tokens had it already. Log positions repeat as
documented, and are no condition of any request. Watermarks have a random epoch, and the request ids of a storage node its boot nonce. The generations of nodes are [another bug](repeated-replace-starts-discarded-log.md).

**Tests.** `assignment_generation_increases_across_a_restore` and `..._across_an_accepted_loss` in `crates/metastore-cli/tests/cluster/leases.rs` run the case on real processes.
`assignment_generations_rise_after_each_restore_and_rollback` in the store's simulation adds outages. The scenario `release-across-restore` catches `generation-without-floor`, and
`generations-beyond-gap` catches `sequencer-exceeds-generation-gap` and `known-bound-exceeds-generation-gap`.

**Cost.** Generations are as large as versions, and jump at each cold start. One request in 1,024 makes the shards write, and is refused while no shard answers.
