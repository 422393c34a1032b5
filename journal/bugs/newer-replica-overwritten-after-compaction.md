# Compaction hid that a replica had a newer history

**Found by** two models that wrote none of the code, testing the log and backups.

**How it showed.** A group continued from old disks, and one replica returned on its newer directory. While the leader's log ended before the
replica's base, it reported `rejoining` without end; it was later admitted without a checkpoint. Once the leader had compacted past its end, its
log was overwritten without a report.

**Cause.** Only indices that both logs retained were compared.

**Fix.**

- A leader's position below the replica's base contradicts it if its term is higher than the base's. A delayed append has no such term.
- Each replica stores the last position of every term that it drops. A chunk that begins at its source's base carries them, and the receiver
  looks up its own last provably committed entry in them before it resets its log.
- After `accept-loss`, a diverged replica discards its whole log and the role's state.

A list of the starts of epochs would be shorter, but it would have to be kept consistent with truncations. The ends of terms follow from the log alone.
Treating every append below the base as a divergence would stop healthy replicas.

**Siblings.** A replica of another history with a higher term could be admitted without any comparison, since its last position exceeded the
admitting entry. An admission now needs an accepted append.

**Tests.** `replica_of_a_discarded_history_keeps_its_compacted_log`, `replica_of_a_discarded_history_can_lead_after_it_accepts_the_loss` and
`history_is_compared_across_a_copied_log_and_a_later_recovery` fail without the fix. `old_disk_of_the_same_history_rejoins_after_recoveries_and_compaction`
guards against false reports.

**Cost.** A durable field of 16 bytes for each term, up to 4,096. A log that ends before them, or before what 0.4.0 had dropped, is compared only by the order of terms.
