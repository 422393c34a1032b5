# The cost of a build, and of CI

## Problem

The README's command compiled the store with its scenarios, and the checker, twice. The aim was half of its processor
time, 40 processor seconds from an edit to a search or a cluster, and CI runs of 8 and 20 minutes.

The figures are processor seconds of single runs, on a 32-core AMD EPYC virtual machine at a load average of 30 to 90.
Equal work varied by about a tenth. A wrapper of rustc gave the time of each crate.

## The first build

| Step | 0.7.0 | Now, with the control plane |
|---|---|---|
| The two commands | 1,259 | 830 |
| The store's nodes | 619 | 410 |
| A check of Paxos | 9 | 155 |
| Sum | 1,887 | 1,394 |

The two ran side by side. **Half was missed.** The second column precedes the last row below.

| Change | Gain by itself |
|---|---|
| Nodes and clients omit scenarios; fewer generic instances in requests and schemas | About 190: the sum was 1,698 |
| The checker is a feature of `pavane`, and its flags have a crate of their own, so it is built once | 165 |
| `metastore-api`: the commands compile no role of the store | 180 |
| The compiler, syn, clap and the JUnit writer are not optimized | About 115 |
| The runtime enables the features that the commands and the checker add to its dependencies | 25. Without mimalloc's and once_cell's, the checker would compile the runtime a third time |
| The control plane, which the `pavane` command gained meanwhile | A loss of 150 |
| The client's retry loop has no type parameter | Not measured. Its 16 instances were a sixth of the IR of `metastore`, which took 65 |

What remains: the `pavane` command 176; the runtime 100 and the core 80, each twice; the checker 132; the protocols 190; the load
generator and its command 110. No function dominates: B-trees are 17 to 43% of the IR of the four large crates, in dozens of instances.

| Rejected | Why |
|---|---|
| One codegen unit; four | 11 to 22% and 3 to 16% less for the large crates, but an edit of one then waits for one core |
| The `pavane` command at opt-level 1, `z` or 0 | 84, 73 and 17 instead of 100. Only 0 pays, and the command parses LLVM IR, hashes backups and runs the agents. Those parts need optimized crates first |
| Sharing the core and the runtime between the commands and the nodes | It would gain 200. Cargo hashes a member's path relative to its workspace, and the harness rebuilds each library whose inputs it has not recorded |
| Moving keys and writes out of `shard-store`, which clients still compile | 21, but the hash that guards the stored format would no longer cover them |

## The scenario feature

The checker must explore the code that ships. So the feature is declared, may enable only itself in dependencies, and may stand only on
`mod` and `use` items. A host that enables it is compared with a build that has it, and gets the id of the nodes.
Only the store declares it: the `node` items of the protocols below it are among their scenarios.

## After an edit

The search starts before the call graph is built, and its report is withheld until the inspection has found nothing. Exiting at a violation
was rejected: the exit code of a protocol that the inspection rejects would depend on a race. A terminal shows a violation at once.

A declared mutation skips the inspections and ThinLTO, which took a mutant of the store from 83 to 18 in a prototype.

`--incremental` is off by default, since it has many small codegen units and every published figure is for the default build. Its cost in a running node is not measured.

## CI

One cold run of each kind on an otherwise idle machine. In both, the inspection rejected that commit's two-phase commit, so **no scenario or mutation ran**, and
neither aim is shown.

| Step | Full: seconds | Quick: seconds |
|---|---|---|
| Building the tests | 270 | 164 |
| The store's 304 cluster tests, eight at a time | 486 | |
| The 80 tests of the `pavane` command | 861 | |
| All tests had ended after | 1,331 | About 390 |

The tests of the command are the longest path: they wait for Cargo's lock in two target directories, and the machine was
under a fifth busy for the last ten minutes. They now start first. More directories would cost disk.
