# Symmetric choices in a setup

**Problem.** A setup that places a stripe on 6 of 9 nodes has 60,480 ends, and 3 of 4 nodes give 24. Each was searched, although a renaming maps one to any other.

| Option | Result |
|---|---|
| Search only the first end | Unsound: the ends need not be symmetric |
| Merge ends by their canonical fingerprint | Exact, but it still runs every setup. 13 of 13 nodes have 6 billion |
| Let `choose_member` try one node of each class | One run. But the setup delivers messages in the order of the nodes' indices, which is not symmetric: after a gather `until any`, "the first replier is the second holder" is reached only by some choices |
| **Both, by size** | Chosen |

**Design.** The setup first runs with the first node of each class, which also counts the runs that all nodes would need. If those are at most 4,096, it runs them all,
so no scenario that could pass before loses an end. Otherwise it adds the runs with the last node of each class. A setup promises one order of delivery, and each omitted run is a
renaming of an explored one under another order. That is [only a sample](bugs/sampled-setup-passes.md), so a pass needs `allow_sampled_variants()`.

Two nodes are in one class if exchanging them leaves the states of all nodes and the monitors unchanged, no message or disk mentions them, and no later step of the setup can address them.
A chosen node leaves its class. If any step of the setup reads the id or the order of a node, it tries all nodes.

An end is skipped only after the search from a symmetric one has *used* symmetry, and so verified it. If that search has refuted it, or the code reads ranks or names of members, every end is searched,
and a setup that has omitted some is incomplete.
