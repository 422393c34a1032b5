# A scenario and a topology had different groups

**Found by** a model that wrote none of the code, testing the runtime.

**How it showed.** A lock that a majority of `list_group()` grants passed with `add_nodes(kind, 3)`. With `count = 3`, all three nodes held it.

**Cause.** `add_nodes` makes one group and `count` makes one for each node. Nothing said which one a pass assumes.

**Fix.** The checker records whether code reads its group. For a kind without a replicated role, such a search passes only with `add_groups`,
and prints the `replicas` that it assumes. With `add_nodes` it is incomplete, and names both forms.

| Option | Result |
|---|---|
| Search both groupings | Rejected: a protocol that is right with `replicas = 3` would get a violation |
| Make `count = 3` one group | Rejected: it changes running clusters |
| Let `pavane cluster` refuse `count` | Rejected: groups of one are valid, and a node's build has no scenarios |

**Siblings.** Guards and conditions count as reads. `get_rank` does not, since the search tries every rank.

**Test.** `code_that_reads_its_group_passes_only_with_stated_groups`.

**Cost.** Such scenarios must call `add_groups`. No shipped one is affected.
