# A backup's pins did not last as long as its attempt

**Found by** models that wrote none of the code, testing backups, the operator's tools and error reports.

| How it showed | Cause |
|---|---|
| Backups under 30 s apart stopped compaction for ever | Only the replica that exported the last chunk dropped its pin, and each new pin kept the base of the previous one |
| A backup of over 30 s failed when one follower crashed | Only an export renewed a pin, so the other replicas had compacted |
| A backup of 40 idle groups on a slow link always failed | The pins of the groups that waited for their turn expired |
| It failed when two followers of five went silent | Their timeouts of 10 s shared one of 15 s, and `--timeout` counted from the start of the command |
| It refused its own partial output, and a volume with `lost+found` | It required an empty listing |

**Fix.** A new request, `renew_backup_pin`, extends or ends a pin. The command renews the pins on all replicas every 4 s, releases those of each finished source, and all at the end of an attempt.
It stops renewing after 30 s without a chunk. A dropped connection restarts the source's timeout, and `--timeout` counts from the first failure. A marker file identifies an interrupted backup.

| Rejected | Reason |
|---|---|
| Renew with a second `pin_backup_entries` | After an expiry or a restart it pins a checkpoint whose end the backup may lack |
| Renew on the connections of the transfer | They wait for a chunk, or for a permit |
| Renew for as long as the command runs | A hung destination would fill the disk of an unreplicated node |

**Tests.** The scenario `export-with-released-pin-1` with the mutation `renewal-creates-a-pin`, the simulation `pin_lasts_while_it_is_renewed_and_ends_at_its_release`, and
`only_a_new_volume_or_an_interrupted_backup_counts_as_empty`. No test in the repository has the command's renewals or its timeouts, which need over 30 s.

**Cost.** One connection to each node every 4 s and at the end, where a silent node delays the command by 2 s. A log of your own without the request keeps its own timeouts.
