# A refused start disowned the current directory

**Found by** two models that wrote none of the code, testing the log and backups.

**How it showed.** The manual says that the current directories can be put back after a refusal. That failed after two starts on outdated
copies, and after one start on a partial restore: the originals then counted as lost.

**Cause.** An outdated copy kept its lineage id while it copied its leader's log, so at its next start it reached the recorded offset and took
over. A restored directory took over at once, although its group then refused.

**Fix.** An outdated directory gets a lineage id that no record has. A restored replica changes neither the progress record nor its marker
until it votes, so each start before that is still a first start after the restore. Counting the file `incomplete` as a loss was rejected,
because a bootstrap writes it too. Deferring only the record was rejected, because a second start would have lost the evidence of the restore.

**Tests.** `current_directories_serve_after_refused_starts_on_a_partial_restore` in `crates/metastore-cli/tests/cluster/disk_evidence.rs`, and
`current_directory_outlasts_starts_on_an_outdated_copy_that_grows` in the runtime's `config/disk_history.rs`.

**Cost.** One more synced file at a start with a lost disk.
