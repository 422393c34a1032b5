# Two ordinary protocols at 14 nodes

Viewstamped Replication and a move between two replicated shards were written from the manual, without regard to the checker. The target is a
complete search for safety in 30 minutes on 32 cores, and a safety mutation found in one. It is missed. These are single runs with 16 threads
and 30 GiB, on a busy machine, so they are shorter than the target allows.

| Protocol | Unchanged | With a safety mutation, 60 s |
|---|---|---|
| Viewstamped Replication | Stateful: out of memory after 18 million states at depth 7, growing 10 times a level. Decoupled: 396,367 states after 420 s | Found in 21 s, by random schedules |
| Move | Out of memory after 3.4 million states at depth 7, growing 6 times a level. Decoupled: 864 states | Not found |

The first indexes its replicas by the view, so it has no symmetry. The second runs three logs with shared budgets of restarts and timeouts.
[Reductions for them](ten-ordinary-protocols.md) came later. The first run of the move showed [a bug of the checker](bugs/checker-lost-durable-messages-with-the-log.md).

At 3 and 4 nodes both pass with progress, in 8 s and 4 s, and all six of their mutations are caught.
