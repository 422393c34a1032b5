# Clients as witnesses

## Problem

After every file system was rolled back to one instant, version 0.3.0 served the older state and repeated positions and tokens. No node
can detect that: each finds exactly the files that it once had. The only remaining evidence is in the clients.

## Options

They were compared on paper.

| Option | Against |
|---|---|
| The highest position, compared at each connection, as ZooKeeper's `lastZxidSeen` | Other clients make the new history longer than the lost one within seconds. Reads, conflicts and tokens have no position |
| The same with an epoch | A gateway stores nothing, so it and its connections survive a rollback of the replicas. Each connection would also need the sequencer, which reads of one key do not |
| The highest version for each shard | Deletions and conflicts have none, and the Python client would need the routing hash |
| A position in each response type | It changes the documented JSON and Rust types, and `get_lease` returns a bare `null` |
| A watermark in the transport (chosen) | The runtime gets one more concept. A loss is found in a response, so that request has already run |

A watermark is the sequencer's recovery id and a cut number. At each recovery the sequencer stores the previous id with the last cut
that it found. A rollback either ends an epoch early or erases it, however long the new history grows. A client asks only when the
id changes, so the commit path has no further message or round. It has 24 more bytes in a shard's reply to a batch and in a notice, and a packet of
29 bytes on a typed connection when the cut has changed since its last response. An HTTP response has one more header.

The gateway's own last notice is not enough: a shard may get its slice first and reveal the value, and an idle cluster sends no notice after
a restart. Every answer of a shard therefore carries the watermark of its last slice.

Cut numbers in replies were expected to add states to the checker's searches. `whole-store` has 160,285 with and without them. The cost in
throughput was not measured.

## A restore on purpose

A backup may predate the client's epoch, so the list of epochs cannot say whether a restore came after it. The watermark therefore has the
restore time of its epoch, and a loss is excused only by a later `restore` or `accept-loss`. The time that makes tokens jump cannot decide
that, since it also rises when one replica starts empty or on a copy.

## Keeping the watermark between runs

A watermark first lived only as long as its client object, so no `metastore` command could notice a rollback of every disk. The clients now keep it in one file for each user and cluster.

| Choice | Reason |
|---|---|
| The file is named by the cluster's id, which the Rust client asks its first gateway for | Named by addresses, it would report a loss whenever a new cluster reused them. It costs one round trip in a client's life |
| It is in the user's state directory | In the data directory it would be rolled back with the nodes |
| It records a found loss | Otherwise each later command would write to the older history before it noticed |
| A client replaces only a watermark that its own covers | One that has seen less can verify a new epoch as intact, and would erase the evidence |
| No sync, at most one write a second, and errors are ignored | A read-only or full disk at a client must not fail calls that have succeeded |
| No verification before the first call | That needs the sequencer, so a command could not read one key while it is down |
