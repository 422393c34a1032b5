# The return of the control plane

[The control plane](control-plane.md) of 7954ffc0 was not released. A revert of its removal had 131 conflicts in 74 files, so its files were restored by path. Its scenarios then passed, and it still had these defects, since the commands had gained guards meanwhile.

| Defect | Cause | Fix |
|---|---|---|
| The reconciler moved a replica that `move` had just refused to move | It had its own copy of the older guards | Both call `guard_moves`. The reconciler's policy only refuses more |
| The removal of a machine restarted every node | The hash of the settings was that of the manifest without two fields, and a third was added | A hash of the named fields for each kind, so an edit of one kind restarts only that |
| One spare received all copies of a dead machine at once | No limit | A machine takes part in four copies, as the target or as a possible source |
| Old data was deleted once the successor voted | A voter may not have applied its log | It must serve, without damage |
| Any machine could deploy any executable | One right for all keys | See below |
| An added durable node never started | The reconciler issued its permit, and nothing confirmed that | `apply` resolves the topology and holds the permits, as `init` does. The printed plan is thus the one that runs |
| Nobody reconciled after a manual move of the controller's leader | The agent looked for the leader in the deployment, which only a reconciler updates | It compares addresses |
| Spares and the controller missed each change of the certificates | Only nodes took part | The controller carries the same four requests to the agents |
| A machine with a failed disk was never replaced | Its agent sent heartbeats | The agent syncs a file every 10 s |

## A move that is announced and abandoned

`move` stores a proposal on the replicas before it publishes the move, and no guard counts the moved replica from then on. The reconciler needs that too, since its request to the controller can arrive after its locks have expired.
If it dies in between, somebody must end the proposal.

| Option | Result |
|---|---|
| Always complete the move, as the repetition of a command does | Stuck if the reconciler's machine had another replica of that group: one is dead, and one does not count |
| Put the controller's revision into the proposal, and ignore it after a later revision | Every guard would need that revision atomically with its manifest, and a new controller starts again at 0 |
| Reserve the move at the controller; the next reconciler revokes it, and then removes the proposal | Chosen. `abandoned-move` checks the order, and two mutations break it |

## Who may deploy

Reserving `apply` for the operator's key is not enough. Any machine may get a replica of the controller, so each has a certificate with which it can append to the controller's log.
The operator therefore signs the SHA-256 of each executable, and each relayed request, with a key that no machine has. A hostile machine can still stop and move nodes, which its node certificate allowed before.

## One machine

`apply` without agents must find the nodes that an interrupted rollout has left. A list in a file goes stale after an `init` or a crash. So each process gets a hash of its settings and executable in its environment, and `apply` reads that from `/proc`.
