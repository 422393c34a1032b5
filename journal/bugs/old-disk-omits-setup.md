# `Disk::Old` omitted the disks of the setup, and was never reported as lost

**Found by** a model that wrote none of the code, comparing the checker's verdicts with clusters.

**How it showed.** Two scenarios passed although one restart on an earlier disk broke their property on a cluster. One wrote in its
setup. The other read `has_lost_disk`.

**Cause.** An old disk existed only as a copy that the search had made, so the oldest was that at the end of the setup. The checker set
`has_lost_disk` only for an empty disk, while a node sets it for every outdated copy that it can recognize.

**Fix.** The setup records each distinct disk of a node that can restart with an old one, beginning with the blank disk. Each is a
restart action of its own. Every start on an old disk runs with and without the flag, and equal outcomes are merged.

| Option | Decision |
|---|---|
| Keep the disks in the machine, by node index | Unsound: symmetry would exchange two nodes with equal states and different histories |
| Let the action that copies a disk choose one | Every later state would exist once for each disk in flight |
| Keep them in the node's state, until it has no restart left | Chosen |

The same mechanism lets a scenario supply other recoveries (`map_recoveries`). Until then no scenario could have `accepts_loss` or
`operator_time_ms`, which is why the checker missed [the worst bug of the log](accept-loss-outlives-its-start.md).

**Tests.** pavane-checker's tests/parity/old_disks.rs, on every engine.

**Cost.** Searches with `Disk::Old` have more states. States hash differently, so traces have version 4, and earlier ones are matched by
their descriptions.
