# Bootstrap by single-use permits

## Problem

Release 0.5.0 inferred whether an empty directory was new. It used a deadline of 24 hours, a set in `cluster.json` that nodes and commands
extended, the markers of other replicas, and eight kinds of file. Six open bugs came from that. The plainest: machines that were all reimaged with the
first `cluster.json` had exactly the files of the first start, and served an empty store. `init --data-moved` had the mirror fault. It made a copy
valid without making its source invalid, and a thread announced the move to the old addresses for ever.

No rule over the files of a machine can fix this, since the files are equal. Something must be used up, outside everything that is copied.

## Options

| Option | Result |
|---|---|
| A `--bootstrap` flag of the node or of `up` | Rejected. It ends up in a unit file or an image, and then runs after each loss |
| A command draws the id once all nodes run, and sends it to them | Rejected, without building it. Clients and gateways take the id from `cluster.json`, which would have to be copied again afterwards. Nothing would stop a second run, and `curl` clients, which state no id, would see an empty store. Every script that runs `init` and then starts executables would break |
| `init` writes the node directories, to be copied | Rejected. The copy can be repeated |
| `init` draws the id, and leaves one permit for each node, which is void in a copy | Chosen |
| One permit for the cluster, with two phases over all nodes | Rejected. Binding each permit to one directory gives the same safety without a barrier, and an interrupted run can always be repeated |

A permit is bound, with a sync, to the id of the first directory that asks, before that directory hears of it. The id hashes a random number and the identity of the
superblock, so an emptied directory and a copy of the waiting one both have another. A grant can therefore be repeated at any time.

File identity does not survive `cp`, `rsync` or `tar`, but it does survive a disk image. So a permit is used implicitly only in the boot and on the device
of its creation. `bootstrap` takes one of another boot [only with a flag](bugs/overlooked-permit.md).

For a move, an `import` command that trusts an export was the first plan. The export stays on the old host, and is the obvious thing to copy again after the new
host loses its disk. So an export gets a permit too, which names its lineage. The cost is that the old host must reach the new one once.

An `init` with a stale manifest could add a node for the second time. It therefore needs a majority of the earlier nodes, running or as current directories.
Issuing the permit after publishing the node left it without one after an interruption, and the opposite order would leave a second permit. So the permit comes first, and
applies only to an entry with the same random `addition_id`.

A wrong guess was that an unused permit is harmless. After `accept-loss` in place of `bootstrap`, it created the node again at its next loss. A machine cannot revoke
a file elsewhere, so `accept-loss` refuses such a directory until the operator declares that no permit is left.

That declaration cannot be verified. If the directory with the permits never hears from the accepted nodes, and these are reimaged, every machine has the files and messages of a first start.

| Alternative | Reason against it |
|---|---|
| Require a receipt from the directory with the permits | If that directory is lost with a machine, the surviving groups could never serve again |
| Draw a new cluster id at the acceptance | An image has the first `cluster.json`, and clients that state no id still see an empty store |
| Let permits expire | It is the deadline of 0.5.0 again, which only shortens the exposure |

## A refused start must change nothing

A start without `markers/` used to give the directory a random lineage, and the log stored that its disk was lost. Both were needed, since the log of a rejoining
replica grows past the recorded offset. The superblock now keeps the end offset of the first refused start in place of that, and the log keeps the loss in memory
(`is_disk_unverified`) until a leader changes it. A flag that clears the stored loss was the first idea. It is wrong, since the replica may have discarded its log meanwhile.

## Costs

- An unreplicated node that has never written and loses its directory now refuses. Release 0.5.0 served it for 24 hours.
- A node that waits for its permit opens its directory twice.
