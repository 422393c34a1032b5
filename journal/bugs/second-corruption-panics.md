# A replica did not rejoin after a second damaged block, or after a failed read

**Found by** two models that wrote none of the code, testing the log and other platforms.

**How it showed.** A process that had repaired one damaged block panicked at the next. On btrfs, which reports a wrong checksum as EIO, a replica
exited at each start.

**Cause.** The variable that makes a start verify the log also turned off the restart after later damage. Only the log's own checksums counted as damage.

**Fix.** Every replica that owns its process restarts when a read finds damage. A read that fails with EIO, EBADMSG, EILSEQ, ENODATA or EUCLEAN
does so too. At the start, such a log is set aside only if a second recovery fails at the same byte, and the other replicas with complete
logs [are a majority](latent-damage.md). Otherwise the node exits and says so. Treating every EIO as corruption was rejected, since a transient
failure of shared storage would discard the logs of a majority.

**Tests.** `replicas_repair_old_damage_one_at_a_time_and_more_than_once` and `unreadable_log_is_set_aside_only_while_the_other_replicas_run` in
`crates/metastore-cli/tests/cluster/damaged_logs.rs`.

**Cost.** A replica with an unreadable log waits up to 10 s for the others before it exits.
