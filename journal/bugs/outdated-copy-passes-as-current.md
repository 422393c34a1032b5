# Three kinds of outdated copy passed as current

**Found by** models that wrote none of the code, testing the operation of several machines and following leads from the code.

**How it showed.** In each case the store served overwritten values, and reported no problem.

| The copy | Cause | Fix |
|---|---|---|
| Was made with `cp -al` | A start unlinked the previous progress record, whose other link stayed an original with the old offset | The start first empties and syncs a record that has another link |
| Lacked `superblock` and `cluster.json`, and `markers/` was gone | Missing files counted as the sign of release 0.3.0, which kept no record | That trust needs the `start` file or the marker of 0.3.0, or only segments of format 1 |
| Was complete, and a bit of `end_offset` had flipped in two records | The record had no checksum. A flip in its time also made `restore` and `accept-loss` ask to correct the clock | Version 4 of the record ends with an XXH3 hash. A damaged one counts as missing, with a warning that names it |

| Rejected | Reason |
|---|---|
| Trust a directory if `cluster.json` was migrated from an old version | Every upgraded cluster has such a manifest |
| Read the format from the log's manifest | A start rewrites that before it stores the superblock |

**A copy without `lineage.json` and its progress record** also looked like a directory of 0.3.0. One of 0.5.0 is now recognized by the version of its records, which costs a directory of 0.3.0 further reads of its log at the upgrade
(`copy_of_release_0_5_0_without_its_lineage_does_not_pass_as_a_directory_of_0_3_0`). One of 0.4.0 has the same files and format versions as a copy of 0.3.0.
The stamp in the marker tells both copies from an original, but 0.3.0 served copies, and its data must still open. The manifests differ, however: 0.4.0 writes `bootstrap_deadline_ms` into the node's copy,
and `bootstrapped_groups` into both, and 0.3.0 drops those keys. A copy with either is now lost (`copy_of_0_4_0_or_0_5_0_without_its_lineage_and_its_record_is_lost`).
So is a copy of 0.3.0 in a group that 0.4.0 has since seen with data, which may be outdated as well.

The first test of that version read the first byte of a record, which is the length of a role's name, and its unit test forged records of that shape. So no real copy of 0.5.0 was recognized, and a directory of 0.3.0
with a role of four letters counted as lost. It showed when the same code found no old record in a real log. The tests now use real logs, and records with such a role.

**Tests.** `earlier_copy_with_hard_links_is_lost`, `log_without_a_superblock_or_a_record_is_trusted_only_with_a_file_of_release_0_3_0` and
`record_with_any_flipped_bit_is_ignored_and_one_of_version_3_is_read`. Three tests that forge a record now renew or omit its checksum.

**Cost.** A hash of 94 bytes after each sync. A node with the only copy of its data and a damaged record needs `accept-loss`, which loses nothing.
