# A torn physical sector destroyed an acknowledged commit

**Found by** a model that wrote none of the code, testing the operator's tools. The risk was already written down as the price of
[padding to sectors](../disk-syncs.md#padding-to-sectors).

**How it showed.** One replica was down during a commit. The other two lost power during the next write, on a modelled disk that leaves
garbage in the 4 KiB physical sector in which a write begins. Both dropped the acknowledged batch as part of the torn tail. The store
refused with `shard-0 is behind the sequencer`, and after `accept-loss` the key was absent.

**Cause.** A segment for large batches was padded to 512 bytes if the disk accepted a write of that size. That shows only the logical
sector size. A 512e disk rewrites the whole 4 KiB, including the end of the previous batch.

**Fix.** Every batch is padded to 4 KiB, and the probe is gone.

| Option | Result |
|---|---|
| Align to the physical block size that the kernel reports | Rejected: virtual disks report 512 bytes whatever is below them |
| A setting for disks with true 512-byte sectors | Rejected: a wrong value loses data silently |
| Always 4 KiB | Chosen |

The format is unchanged, since full blocks were always valid. The reader still accepts short ones. A log of 0.4.0 that ends inside a page
needs no migration: each start appends to a new segment.

**Siblings.** The manifest alternates between two files. The markers, the placement and `cluster.json` are replaced by a rename. The
progress record is overwritten in place; a damaged one makes the disk count as lost, which is a refusal and no loss.

**Tests.** `torn_physical_sectors_destroy_no_earlier_batch` and `released_log_that_ends_inside_a_page_is_safe_to_append_to` in
`crates/pavane-wal/tests/log/padding.rs` overwrite every page that an append changed. Both failed before the fix. The tests of short
blocks now read a log that 0.4.0 wrote.

**Cost.** A batch above 4 KiB is padded by 2 KiB on average instead of 256 bytes; smaller ones were already padded to 4 KiB. This undoes
a gain that was measured when it was made: the fleet wrote 600 to 611 MB/s with this padding, and 568 to 571 MB/s without. It was not measured again.
