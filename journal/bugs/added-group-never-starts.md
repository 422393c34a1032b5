# A group was added on machines that never joined, and the store stopped at its next restart

**Found by** a model that wrote none of the code, on real processes.

**How it showed.** One `apply` added three machines and raised the `count` of `shard`. The new group went to the empty machines, whose agents never joined, as with a mistyped `host`.
Commits continued, but `list_shards` and `backup` failed. The previous topology was accepted and had no effect, and `replace` was refused. After `down` and `up`, nothing committed until those machines joined.

**Cause.** A group is a member as soon as the manifest lists it. One that has never started has no majority, so it can neither move nor close. A sequencer that has restarted compares its history with that of every group.

**Fix.** `apply` refuses an added replica on a machine that has not joined (`verify_added_replicas`). Placing it on the other machines would fill those, although the operator has added machines for it.

**Test.** `a_group_is_not_added_on_a_machine_that_has_not_joined`, in `crates/metastore-cli/tests/cluster/fleet/groups.rs`.

## Open

Two more causes leave a group listed and not started. Backups fail meanwhile, and the sequencer waits for that group after a restart.

| Cause | What ends it |
|---|---|
| `apply` is killed before it delivers the permits. `status` then reports lost data, and suggests `restore` or `accept-loss` | A repetition of `apply` |
| A machine of the group dies before its first election, or just before `apply`. The controller does not replace it | `replace`, and then `apply` |

A fix needs a presence before *staying*, which protocols do not see and from which a group can be dropped.
