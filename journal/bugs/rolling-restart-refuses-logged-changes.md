# A rolling restart installs an `apply_change` that cannot lead

**Found by** a model that wrote none of the code, testing migrations.

**How it showed.** A build renamed a variable in the `apply_change` of a replicated value above 256 KiB. `restart` of one machine succeeded under load.
The replica regained the leadership and exited with "cannot apply the logged changes". Restarts of the other machines were then refused.

**Cause.** Only a starting role compared the hashes of `apply_change`. The commands did not.

**Fix.** A build's description has those hashes for each `Logged` field of a replicated role. The commands refuse the edit before they stop a node, and print the `#[compatible_edit]` with which it rolls out.
Passing the leadership on was rejected: such a replica never campaigns again, so the group would end without a leader.

**Tests.** `the_replay_code_of_a_replicated_logged_field_is_compared` in `crates/pavane-runtime/src/build_description.rs`.

**Cost.** A rolling restart needs that attribute for a value of any size. This includes later edits of the sequencer's `Ledger`.
