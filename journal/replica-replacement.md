# Placement and the replacement of replicas

## Problem

Placement was a function of the topology. With 2 shards of 3 replicas, one directory for each machine and
40 commits, listing 6 machines instead of 3 left 23 keys unreadable, and all 10 nodes reported that they served.
No command replaced a machine. Starting a node's name elsewhere was unsafe while its old process O ran: the
entry that admits the new process N can be committed by A and O, after which {A, N} and {B, O} are disjoint majorities.

## Excluding the old process

| Option | Result |
|---|---|
| Raft membership changes, with N as a new member | Not built. A group is a range of node indices in the core, the checker and stored data |
| The command waits until a majority has a new manifest | Not built. The decision would be unchecked, and a restored manifest undoes it |
| A majority of the others drops O's messages | Unsafe at five replicas, by reasoning: an unaware E wins with {E, O, A}, while B wins with {B, D, N} |
| **Generations travel with every ballot and entry, and O stops when it sees a higher one** | Chosen. No gather has to filter its replies, so quorums stay counts |

The transport also refuses O. The log's safety does not depend on that, but its progress does: peers need
N's address, and an O that leads would otherwise keep leading.

A generation is a counter followed by a hash of the address. A plain counter gives one generation to two
different moves that start from copies of one manifest. A timestamp makes the same `init`, run on two machines,
replace a healthy process.

## Checking it

`Disk::Replaced` keeps O's state inside its node's, and delivers each message to either process. Replies to
such a node cannot be counted as a quorum, which makes these scenarios expensive.

The first scenario looked for a lost write, with one election, rejoin, catch-up, heartbeat and write. It was
incomplete after 20 s and 90,000 states (4 threads, a loaded machine), and caught none of three mutations in
15 s each. An invariant on the cause works: once N votes, every voter knows its generation. It catches all
three within 720 states.

At five replicas one unaware voter is harmless, so the invariant counts them. With one write the scenario completes with 17,696 states.
Two writes were incomplete after 40 s, and a write with an election after 25 s (4 threads, a loaded machine).

Not covered: a mutation that makes `generations` volatile. That needs a replacement,
two restarts and a recovery, and was not found in 25 s.

## Other choices

- **A changed host** is either the same disk at a new address or an empty machine, and the command cannot tell.
  It is treated as a move where a voting majority remains, and otherwise needs `--data-moved`.
- **A dead replica of a group without a majority** first needed `--trust-disks`: the new empty disk uses up the one
  lost disk that a group of three tolerates, and a survivor could not tell whether its own was old. Now it can
  (lost-history.md), and `recover` counts the new disk as lost, so the flag has no effect.
- **Only the changed entries** of the manifest travel between nodes, so the handshake of an unchanged cluster
  has a constant size.
- **The authority's key is kept**, beside `node.key`, which already gives full access. Without it, each new
  host forces a new `ca.pem` on every client.
