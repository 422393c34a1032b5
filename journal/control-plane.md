# The control plane

## Problem

An operator ran `init`, `up` and `restart` on every machine, nothing restarted a node, and nothing replaced a dead machine. The checked parts existed:
generations, the maintenance locks, permits and certificates. What was missing was something that stays up and decides.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Where the controller runs | A group in the operated cluster; a cluster of its own | Its own, in `control/`. In the cluster, every protocol would have to link it, and a stop for an upgrade would stop it too. As a second cluster it is placed, started, moved and certified by the same code |
| What an agent is | A node with messages of its own; a client | A client. Nodes can never be removed, and 600 machines would each be in every manifest twice. The cost is that the scenarios check a model of the agent |
| Who talks to the nodes | The replicated role, through host calls; a thread beside the leader | The thread, which reuses the survey, the locks and the majority checks of `move`. A scenario can give a host call only stateless results, so no more would have been checked |
| What decides a move | The first node that takes the placement, as for `move`; the controller's log | The log. The other order needs a reservation of the group and a way to cancel it, and a deposed reconciler can publish after the cancellation. Both were only reasoned |
| Whether restarts and moves exclude each other | One reservation for each group; two tables | Two tables. A restart beside a dead replica is refused until that is replaced, so one reservation would deadlock. The nodes' maintenance locks exclude them |
| Who signs a machine's certificate | The controller; the operator, in advance | The operator. The controller holds the result, encrypted with the token's secret, and releases it to one key. No authority's key leaves the operator, but nothing renews by itself |
| How executables travel | A file server in each agent; chunks in the replicated role | Chunks: no further port, and they heal with the controller. Each replica holds up to two builds in memory. An agent fetches only the kinds that it hosts |
| Who holds a new cluster's permits | The controller; the operator's directory | The directory, as before. A permit is a file that is void in a copy, and a second kind would need its own argument. So the first `apply` must be repeated if it dies |
| The exit code of `status` | Always; with `--check` | A flag. Scripts, and about 40 tests, read the status of clusters that do not serve |

The first three machines must run the controller before anyone can join. Their tokens therefore hold a peer's certificate of the controller, for 7 days, and the agent restarts
its replica with the lasting one.

**No mass move.** A machine is suspected after a quarter of the delay and dead after all of it, so those that one fault cuts off are all suspected before the first is dead.
Counting only the dead would move the first of a zone. The same race exists at the end: the last machine to return is a single dead one. So a return while healing is suspended
starts the delay of the others again.

**The group has committed without the dead member.** The design asks for that before an automatic move. The reconciler does not write an entry. It requires a leader that a majority follows,
and direct links among that majority, after the member has been silent for the delay.

## What went wrong

- In the first run, a replacement put the nodes on an old machine. The new one had joined but sent no heartbeat yet, so it was neither awaited nor eligible. The same would follow each failover.
  The reconciler now waits until the leader has heard from each machine or suspects it.
- A stale agent would have started a moved node as its own successor: the node records the move that it learns, and the next start takes the new generation. The agent now reads those records first.
- After a power loss with one machine gone, the controller waits for its third replica, and could not tell an agent to start the successor. An agent without a controller now follows the manifest in its directory. [That was not enough](bugs/replace-without-controller.md).
- Three of the first 13 mutations survived. One scenario had no free machine for the second move, one compared only generations and missed a stale proposal for another machine, and the progress goal
  asked the controller which machines it suspects instead of which have failed.
- `fourteen-nodes` with two free deadlines was incomplete after 30 s and 1.1 million states, since any of 11 machines can miss one. With one machine dead from the start it completes with 515,000.

## Measurements

`bench/measure_fleet.py`, on one virtual machine with 32 cores (AMD EPYC) that other work kept at load averages of 40 to 100. A machine dies by SIGKILL, and a zone is cut off by SIGSTOP.

| `healing`: 12 machines, 2,000 commits a second for 330 s | 3 replicas, 4 zones, first version | 5 replicas, 6 zones | 3 replicas, 4 zones, 51465209 |
|---|---|---|---|
| From the death until its nodes serve elsewhere, s | 130.1 | 129.4 | 128.6 |
| From its return until its data is deleted, s | 1.8 | 1.6 | 2.5 |
| Moves while a zone was paused for over 140 s | 0 | 0 | 0 |
| Failed commits, wrong answers | 0, 0 | 0, 0 | 0, 0 |
| Commit p99; slowest commit, ms | 136; 1,027 | 72; 735 | 239; 1,225 |
| Expired leases | 28,093 | 30,094 | 27,168 |

The killed and paused machines had storage nodes, whose leases must expire. Whether all expiries were theirs was not checked.

With 600 agents, the first version took 15.6 s to create the cluster, 7.0 s to replace a machine and 17.9 s to restart. `docs/performance.md` at 7954ffc0 has three runs of the last.

Two runs of a throwaway script applied a random change (a replaced machine, a gateway, a setting), and within 2 s killed or paused a machine, its agent or its nodes, most often the controller's leader or the newest machine.
With 3 and 5 replicas they had 13 and 17 faults, at 500 verified commits a second. Both converged, with no failed commit, no wrong answer and no stale directory.

Prometheus 2.34 loaded `deploy/` and scraped a running cluster: all 17 rules evaluated, and all 15 queries of the dashboard returned series. The dashboard was not opened in Grafana, and the unit was not run under systemd.

## Not built

Adding or removing groups and changing the number of replicas: a group is still a range of node indices in the core, the checker and stored data. So the race of a member that retires during a sweep
or a recovery does not exist yet. `--rebalance` counts nodes, not their load.
