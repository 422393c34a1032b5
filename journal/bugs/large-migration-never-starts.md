# A migration of more than 256 MiB never completed

**Found by** three models that wrote none of the code, testing upgrades, the projection and the runtime.

**How it showed.** Each leader ran a migration of 280 MB, dropped the message with its entry and stepped down, without end. An unreplicated node
exited at each start. A durable loop with a frame of 2 MB exceeded the same limit, by logging the frame at each step.

**Cause.** A migration must be atomic, so it was one record, and both a record of the write-ahead log and a message had at most 256 MiB.

**Fix.** A replicated role's long record becomes entries of 4 MiB. A follower applies it with the last one, and discards the earlier ones at any other
entry. The write-ahead log takes a single record of up to 2 GiB. A record [holds each frame once](deduplication-row-logged-quadratically.md).

That alone did not end the loop. The migration blocked each leader for 0.7 s, so its followers elected the next one. While a migration is pending
in their own copy of the role, they now wait 0.1 s longer for each megabyte of its records. A migration that is slower than that
deposes its leader, which has then measured it and waits three times as long. The loop thus ends after at most one attempt of each replica.

An unreplicated role splits its record in the same way, with one fragment in each record of the write-ahead log. Its later changes wait for the last one.

| Option | Result |
|---|---|
| Store the migration as a checkpoint pass | Rejected: a follower would need both states, and a replaced field has the same problem |
| Fragments of a record that changes a `SpillSequence` | Rejected: spilled payloads are addressed by their offset inside a record |
| Split every record above 16 MiB | Rejected: a role that reads its old entries takes each as one record. Only migrations are split that early |

**Siblings.** Assigning or swapping a large field takes the same path, from 255 MiB.

**Tests.** `a_large_migration_is_split_into_entries_and_takes_effect_once` in `crates/pavane/tests/storage/large_records.rs`, which failed before the
fix, interrupts the fragments and compacts the log inside them. `record_above_the_limit_of_a_shared_batch_is_recovered` covers the write-ahead log.
`a_large_migration_of_an_unreplicated_role_is_split_into_records`, which failed before its fix, crashes a node between two fragments of 24 MiB.
`huge_migrations.rs` needs 9 GiB of memory, and runs only with `--ignored`. Both of its tests failed before their fix.
`a_replica_that_a_slow_migration_has_deposed_waits_for_that_of_its_successor` covers the measured time.

**Cost.** A leader that hangs during a migration is replaced later. A record is held in memory twice. A section of 4 GiB or more has a length of 64 bits, which belongs to record format 4.
A record that changes a `SpillSequence` is not split. Above 2 GiB its node exits before it writes, and names the remedy.
