# A backup or a restore dropped the data of unreplicated nodes

**Found by** a model that wrote none of the code, testing the operator's tools. No case needs a fault, and each command reported success.

| How it showed | Cause | Fix |
|---|---|---|
| After a restore on several machines, nodes with `allow_lost_disk` answered 0 instead of 42 | They started before `bootstrap`, on what looked like a lost disk. Their first write made it current, and `bootstrap` deleted the image | The restored manifest lists those nodes, and they wait. `bootstrap` removes them from the list in the operator's directory |
| `restore` with a build in which a kind stores nothing dropped that kind's data | It wrote images only for the durable kinds of that build | It refuses, unless the saved node had never written or `drop_unknown_fields` is set |
| A backup during a rollout omitted the first durable field of the upgraded nodes | One of the running builds described the whole kind | A kind has each source that any of its running builds has, and that of the installed build if a node is down |
| A node that served from a lost disk was restored as intact | It reported no problem, so its empty log was saved | It is omitted like a node that is down, and refuses a hold |
| `accept-loss` promised a start to a node whose only copy was corrupt, which then refused | The start failed before it read the acceptance | The command refuses, and names the remedy |

| Rejected | Reason |
|---|---|
| Let every such node of a restored cluster wait for a permit | A node that the backup omits has none, and neither has one on a machine that is reimaged later |
| Let the node serve until its image arrives | The import would discard writes that it has acknowledged |
| Let an acceptance set a corrupt only copy aside | One flipped bit would empty a node, after a command that was run for another group |

**Not covered.** In a new cluster on several machines, a node with `allow_lost_disk` still starts with `has_lost_disk` before `bootstrap`.

**Test.** `nodes_with_the_only_copy_lose_nothing_unnoticed_in_a_backup_or_restore` has all five. Whether the third fails without its fix depends on the order of two build hashes.

**Cost.** A machine that is reimaged with a `cluster.json` from before the `bootstrap` waits, until it gets the operator's current one. The manifest has an optional field more.
