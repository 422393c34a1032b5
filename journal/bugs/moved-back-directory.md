# A node trusted the directory that it had left on an earlier machine

**Found by** two models that wrote none of the code, testing reconfiguration and the operator's tools.

**How it showed.** After `replace a --to d` and later `replace d --to a`, the old directories on a counted as current. With them a third
`replace` passed its check, and an acknowledged commit was lost. A store without replicas that returned to its first host served the
state from before `--data-moved`, and granted a held lease again.

**Cause.** A directory was compared only with the `markers/` beside it, which knew nothing of the generations that ran elsewhere. The list
of nodes with moved data had no generation, did not travel with the placement, and `move` failed to store its removal from it. `init` took
any existing directory for the node's data.

**Fix.** A node's entry in the manifest now holds its history, and so travels with its generation.

| Field | Set by | Effect |
|---|---|---|
| `min_data_generation` | `move`, `replace`, a new host without the data | A directory of a lower generation is a lost disk |
| `data_move_generation` | `init --data-moved` | Only that generation's first start trusts a copy. A [second one](return-under-other-address.md) also raises the minimum |
| `former_addresses` | The same | The addresses that are told of the move |

`init` counts a local directory only if the previous generation has used it. A move advances the generation's counter by [more than an edit](stale-edit-outranks-host-change.md)
does, so that a concurrent edit of a port, which keeps the old directory valid, cannot win against the move. An outdated directory gets
a lineage id that no record has, so a second start cannot take it for current.

| Option | Result |
|---|---|
| Outdated if the counter has advanced by more than one | Rejected: two edits of a port would lose intact disks, and a forked generation would pass |
| Delete the old directory in a move | Rejected: the old machine is often unreachable |

**Siblings.** The same history fixes [restore markers](accept-loss-outlives-its-start.md), [ignored flags](data-moved-flag-ignored.md) and
[a second bootstrap](moved-replica-bootstraps-again.md).

**Tests.** `directory_from_before_a_move_is_outdated_when_the_replica_returns`, `hosts_that_return_do_not_serve_the_directories_that_were_left_there`
and `two_edits_of_the_ports_keep_the_directories_current` in `crates/metastore-cli/tests/cluster/moved_nodes.rs`; the order of generations and the
migration in `crates/pavane-runtime/tests/placement_history.rs`.

**Cost.** `cluster.json` has version 3 and the placement record version 2 once a node has such a history. Moves by 0.4.0 left none, so all their
directories stay valid until the node moves again. Undoing a `--data-moved` whose nodes never started needs `accept-loss`, since the old
host cannot know that they never did.
