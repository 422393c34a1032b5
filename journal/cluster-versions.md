# Cluster versions

## Problem

In 0.7.0, an optional field in a message, a step in a durable procedure, a replicated field and a log line each needed a stop of the whole cluster.
That stop needs a drain, which is refused while a node is down. A build had one form of each procedure and type, and fingerprints refused every other.

## Design

A build holds each form that its marks describe. One cluster version selects the form of new instances and records, and an instance keeps its own.

| Part | Rule |
|---|---|
| Compiler | It removes the statements and procedures of the other versions, and runs all later passes once for each version at which a mark takes effect. Versions whose emitted code is equal share a variant. So a variant has the fingerprint of the source without marks, and deleting marks changes no fingerprint |
| Instance | Its version is in its address, so frames, messages, calls and tombstones carry it without further code. A spawned or keyed instance takes the role's version, and a keyed call joins an instance of any variant |
| Message, stored frame | Encoded with the fields of the instance's version |
| Role | It stores the fields of its version. A section of its records changes that, so a replicated role changes at one position of its log, and an older build stops reading there |
| Node | It records `finalized` and `enabled`, and sends both ahead of its messages. A message or stored data of a later version also enables it, so no role sees the effects of a version that it lacks |
| `finalize` | First all nodes that answer refuse older builds, then they enable. An old replica therefore finds no majority |

### Where the version of an instance goes

| Option | Verdict |
|---|---|
| In the id of the part, always | Rejected. The loops of a log start once and never end, so the next build would have to accept each part under every past version |
| In that id, only where the procedure differs | Rejected. An unchanged caller must select the same variant of a changed callee on each node, so the id would depend on all callees, across crates, and the ids of 0.7.0 would change |
| A field of the header | Rejected. Mailboxes, stored frames and unacknowledged messages would each need it too |
| 16 bits of the address's hash | Rejected by an estimate: with 46 bits left, 100,000 late messages a second beside 1,000 frames of one instance collide once in 8 days |
| Bits of its counter | Rejected. With 10 bits, 100,000 durable instances a second exhaust the rest in 16 days; with 4, a long instance aliases a new version |
| A field of the address, encoded after a flag | Chosen. It fits the padding in memory. Version 1 has the bytes of 0.7.0, and a later one 4 more |

### Two numbers

A user's crate cannot share one counter with the log that it includes: a release of Pavane does not know which number comes next in that cluster.
A version is therefore a pair, `#[since(N)]` and `#[since(pavane = N)]`, and `finalize` raises both. Libraries of one company share the first number.

### Fields of types

Borsh passes no context, so a marked field reads a thread-local version. Types without marks never read it.

| Option for that version's scope | Verdict |
|---|---|
| The role's version for a whole step | Rejected. Requests, responses, events, keys and results would each need an exception, and a missing one misreads |
| The latest version, except around messages, stored frames and restricted durable fields | Chosen. A `Table` encodes its changes within the step, so it encodes them again when they are taken |

A value that is written before its version exists must not stay in memory: the leader would differ from its followers, and a comparison of a stored value with its copy in a message would fail for the whole rollout.
A panic would stop the node for a line that is right one version later. So the value is reset after each step. That needs the container's help, which `Cell`, `Table` and `Sequence` give.
`Logged`, custom types, keys and `EncodedList` hold bytes or identities that no reset can change, and refuse marks.

### Migrations

`migrate_from` converts in one direction, so a role that has converted cannot store what the old build reads. A migration that can be rolled back is a new field and an `on upgrade` procedure.
That can be durable and take many steps, which a function at the role's start cannot.

An instance of version 1 may run long after version 2 is enabled. If version 2 discarded a field, that instance would lose its writes. A field with `until` therefore has no Rust name that code could use, and a removal takes two deployments.

### What needs no mark

The first plan was to omit all local code from fingerprints. That accepts `a.{ lock(); }` before a `yield` and `a.{ unlock(); }` after it, of which a stored frame runs only the second, and [the exchanged arms](fingerprint-of-code.md).
Only log macros are omitted, by their names. One that uses a variable after its last use, or runs in an arm of which its name knew nothing, changes frames or labels, and needs a mark.

0.7.0 hashed log lines, and derived the addresses of calls from that hash. Each procedure keeps that value for stored frames, and a bit in the counter of newer instances selects the other.

### Naming the edit

The fingerprints decide. Only after a refusal does `init` ask a running node for its statements and fields, with their lines, and compare them with the new build's.
The first version ran the installed executable instead, which an operator's directory with agents need not have.

## Results

Each run adds a field of a message, a step, a replicated field and a log line. It rolls them out, back and out again, and finalizes, while one replica of five is down.
That node then exits with the old build, and serves with the new one. Release builds, on tmpfs, on a 32-core virtual machine with a load average near 100; one run each.

| Protocol | Load | Result |
|---|---|---|
| The store, `bench/measure_upgrade.py --rate 2000 --duration 70` | 2,000 commits and 6,000 reads a second, verified against the log and read back | The steps took 37 s. No request failed, no answer was wrong, and the slowest commit took 86 ms. It has no durable procedure, so the step is in `exchange_batch` |
| A stripe's writes and durable repairs, on 18 nodes | One client, 3,288 writes and 328 repairs | The steps took 24 s. Each request succeeded, and each holder had the committed fragment. The client repeated 33 attempts: 29 whose node was restarting, and 4 that the protocol refuses when a holder restarts |

A group of three replicas with one absent has no majority while another restarts, so its rollout waits until that replica is replaced.

The goal was no measurable cost on the commit path. It is missed by about 1% of the instructions, which Callgrind counted for the store without marks, in release builds of each commit and its parent.

| Commit | Example | Instructions |
|---|---|---|
| f4d3178c, marks and versions | `request_cost mixed replicated` | The gateway +1.0%, the shards +1.1%, the sequencer −0.2%. `run_round` and `visit_durable` grew most |
| fe0b7020, finalization and the age of instances | `shard_cost 20000 400 40000` | +0.05% in all |

The cost of a build with marks was not measured. Until its finalization, a role with restricted fields visits all durable fields after each step.

## Not built: a check of two builds

The declaration of compatible builds is still the author's claim, and the checker runs only the latest version of one build. The plan has three steps.

1. **One build, two versions.** A checked node gets the restrictions of a version, holds that version in its state, and has an action that enables the next. The projection then needs the outlines of earlier variants. This alone explores instances that span a finalization, `on upgrade`, and a failover during it.
2. **Two builds.** Two releases have different types of `pavane-core`, so the old harness runs as a subprocess, and a `MixedMachine` dispatches on a tag in each node's state. Until the finalization both builds encode messages alike.
   Events and views are encoded in the old version, and decoded by the new observer. An upgrade or a rollback is a restart whose disk passes through a production record, so that conversions run. Symmetry, quorum counting and the reductions of ids are off.
3. **Evidence.** A pass writes `compatible-builds`.
