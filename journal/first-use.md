# Installation, bad input and CI

## Following the documents by machine

The tutorial's code blocks are a test, which runs them in a shell outside the checkout. Its first draft failed
there: it ran `pavane project` after replacing `src/lib.rs` but before replacing the scenarios. Getting a node's
address needed `jq`, so `pavane cluster address` now prints it.

`cargo package` failed for `two-phase-commit`, because `sequencer = "0.1.0"` resolved to an unrelated crate of
that name and version 0.1.1 on crates.io. All dependencies within the workspace are now exact. A second run then
compiled against the archives of the first, which cargo caches by version, so CI packages in a new directory.

## Files as people save them

Each sample was rewritten with other encodings, line endings, spacing, quoting and values, one change at a time.

| File | Variants | Same result | Rejected | Other |
|---|---|---|---|---|
| Topology | 28 | 18 | 10 | |
| Workload | 29 | 17 | 9 | 2 renamed an operation on purpose; 1 failed in the comparing script |
| Trace | 47 | 31 | 16 | |
| `mutations.toml` | 25 | 12 | 13 | |
| Choreography | 23 | 20 | 3 | |

None was misread. One message misled: a mutation named with accents was told to use "letters". It now says ASCII,
and shows the name.

The larger gap was not in syntax. An unknown node kind had no line. An unknown parameter, or three nodes for a role
with one member, was found only by each node at its start, after the manifest had been written. Only a node's
executable knows the protocol, so the command now has one of them check the topology first (`--check-topology`).
That also works with `--executables`, where no cargo is available.

## CI

`.ci/run` took 811 s on 32 cores with its steps in sequence. Cargo locks a target directory while it builds, so
running the same steps side by side would have gained little.

| Work | Arrangement |
|---|---|
| clippy and rustdoc; `cargo package` | A target directory each. They share no artifacts with the tests anyway |
| Tests | `cargo test`, as the README gives it, and further lanes that share its executables through a runner. There is one lane, and one cluster of the store's tests, for each 8 cores |
| Mutations, each a release build of a protocol | One or two lanes for each protocol and one for the examples, each in a copy of the release directory. A copy keeps the modification times, so a lane rebuilds no dependency |
| Searches and lints | Under `nice`, so that the fault tests keep their processor time |

With many clusters on one machine, a test once failed because its node's port was taken between the choice and the
start. Each cluster had begun its search for free ports at a random one, and a port looks free until its node listens.
Clusters now take consecutive blocks from a counter. One network namespace for each test would need root.

Below 8 cores everything runs in sequence, without copies.

An optimized build of the checker takes over two minutes of processor time, and the tests made three. `cargo build
--package pavane-cli` resolved other features than the workspace's tests, so the store's tests now request a target of
the workspace's build, which is fresh (0.2 s). Nodes of the `dev` profile no longer optimize the checker. Other profiles
do: `pavane check` shares that build, and a node might link an unoptimized instance of a generic function from it.

The mutations were first divided with `--partition`, so every lane linked every package's checker and compiled its first
mutant in full. On a loaded machine no lane had reached its first mutation after 110 s, most of it spent waiting for
cargo's lock on the package cache.

With the tests of 0.4.0, a run on 32 shared cores (load average 60 to 125) exceeded 900 s, although it used only 15 cores
on average. `/proc/locks` and the logs showed what it waited for. The times are from that run, and the changes were
not timed separately.

| Delay | Change |
|---|---|
| Cargo runs one test executable at a time; the store's cluster tests took 338 s | Several `cargo test` commands, of which the first to reach an executable runs it (`.ci/run-test-once`). cargo-nextest would replace the README's command |
| The cluster tests, the Python client's test and the quick suites shared the lock of one harness, across profiles | The protocols stage and the Python client have a target directory each |
| Each cluster ran `cargo tree` and `cargo build` twice under that lock | The nodes are built once, and installed with `--executables` |
| The mutation lanes waited 79 s for 15 checkers | They start after the first checker |

The tests of the `pavane` command also wait for cargo's lock. On a loaded machine they took 339 s and 876 s of processor time
with one target directory, and 292 s and 1,568 s with four. They use one for each 16 cores.

Conformance must exit with 0. Accepting 3, for undecided instances, also accepted a checker that a signal had ended, and
no quick scenario has an undecided instance.

## The first command of 0.6.0

The README's command ran the whole quick suite of the replicated log: 6 minutes and 47 processor minutes. It now
builds the nodes first, which also compiles the checker's library, and then checks Paxos. On 32 cores at a load average of 70:

| Step | Time |
|---|---|
| `cargo build`, `pavane build -p metastore` | 20 and 11 processor minutes. They resolve other features, so the libraries compile twice |
| `pavane check -p paxos`, including its harness | 8.7 s |
| `cluster up`, most of it cargo's check that nothing changed | 4.3 s |
| `metastore commit` | 0.1 s |

One scenario of the log was the alternative, but its harness takes 50 processor seconds to compile, and one scenario is no check of a protocol.

The variants of a topology (28) and of a workload (29) were run again. None was misread. A no-break space after a key gets
the parser's "string values must be quoted" with the right line, which was left.

## The tests without root

The workspace's tests ran as `nobody` in a fresh clone, each executable on two shared cores. The store's cluster tests took 28 minutes,
and those of the `pavane` command 14. Three tests failed:

- Two attach a filter to a TCP socket, which that kernel allows only with privileges. They now run as root.
- One opens a stored cluster, whose id is fixed, and could not erase a restart proof in `/dev/shm` that another user owned. Root was running
  tests on the same machine, and the test passed once that file was gone. The refusal stays, since that proof would remain valid for its owner.
