# A `replace` that was repeated after a restore started on the discarded log

**Found by** a model that wrote none of the code, testing the operator's commands.

**How it showed.** After `backup`, `replace c --to d`, a restore, the same `replace` in another directory than that of d, and `up` on d, the replicas there started on the discarded
history, and never voted. With one more machine down, the store did not serve.

**Cause.** The generation of a move depended only on the previous generation and the new address. The restore lowered the former, so the second move repeated the
generation, and the old directory counted as current. That needs the same ports, which every machine has except one on loopback without `first_port`, as in most tests.

**Fix.** A move that empties a replica adds the Unix time in milliseconds to its generation, in place of the hash of its address. The old log is then set aside, like any that a move has left behind.
No second manifest has to compute the same number: such a move needs a running majority of the group, holds its maintenance locks, and publishes the result there.
Random generations were rejected, since the discarded one would outrank half of them.

**Siblings.** A repeated change of a machine's `host` failed alike, and has the same fix. A `replace` in the old directory of d itself is refused as before, and the error asks for an empty directory.

**Tests.** `replacement_that_is_repeated_after_a_restore_ignores_the_discarded_logs` and `host_change_that_is_repeated_after_a_restore_ignores_the_discarded_logs` in
`crates/metastore-cli/tests/cluster/stale_manifests.rs` failed before the fix.

**Cost.** The clock of the second command must be ahead of the time of the first. Otherwise the discarded generation is the higher one, and `up` refuses the old directory.
