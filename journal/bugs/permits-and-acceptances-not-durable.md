# Permits, acceptances and their data were used before they were durable

**Found by** a model that wrote none of the code, testing power losses on ext4, XFS and btrfs.

| After a power loss | Cause | Fix |
|---|---|---|
| A copy that `accept-loss` had accepted served no keys | The acceptance was synced, and the copy was not | The command first syncs the copy. The acceptance also stores the end of the log, and is void for a shorter one |
| A new or restored cluster had no permits | They were never synced | Each permit is durable when it is issued, and before the manifest |
| A revoked permit was back, and later started an emptied node as a new one | Its deletion was not synced | An unbound permit's deletion is synced. Each deletion also empties the file, for its hard links |
| A permit that was being bound was void | It grew in place, and the length reached the disk separately | Zeros pad it to one sector. One of version 1 is extended and synced first |
| No copy of an export could use its permit | The permit was bound to the inode of an unsynced superblock | The start syncs an export before it requests the permit |
| A gateway in an unsynced copy exited for good with `manifest is corrupt` | It counted as a node with the only copy of its data | A node without durable state and without segments sets its manifest aside |
| A restored node failed the checksum of its image at each start | The upload resumed after a slice of zeros | The receiver verifies all frames before the rename, and drops everything from the first invalid one. It also drops a slice whose sync failed |

**Tests.** The sweeps of `tests/first_start/` accept an unsynced copy, and cut the power after the permit is issued. In `config/disk/`: `acceptance_covers_no_later_damage`,
`issue_and_revocation_of_a_permit_outlast_a_power_loss_as_root`, `hard_link_of_a_revoked_permit_creates_no_node`, `copy_of_an_export_is_durable_before_it_requests_its_permit_as_root` and
`permit_of_version_1_is_valid_before_and_after_its_extension_and_never_grows_again`. In `backup/`: `slice_that_a_power_loss_has_zeroed_is_sent_again`. For the gateway: `corrupt_data_stops_a_plain_node_and_empties_a_replica`.

**Cost.** Permits have version 2. `init` and `restore` make three syncs for each durable node. `accept-loss` reads each log once, and a node reads its uploaded image once more.
