# How the command gets from a protocol crate to executables

## Problem

A protocol crate is a library. `pavane check` and `pavane build` need executables that link it, with no
boilerplate in the user's crate, no second build of the dependencies, and traces that are byte-identical on
any machine. Mutations need the same with a patched source.

## Options

Only the last was built; the others were rejected on paper.

| Option | Outcome |
|---|---|
| Executables in the user's crate | One file for each node kind in every protocol, and the command has to trust them |
| Calling `rustc` on the library that cargo built | Shares everything, but has to reproduce the profile, LTO, linker and native library flags |
| A mirror of the workspace made of symbolic links | Shares even the members' artifacts. For that same reason a mutated copy would overwrite the real artifact and look fresh, and a wrong verdict would follow |
| A separate workspace with path dependencies | Chosen. It shares all third-party artifacts; the members of the user's workspace are compiled once more |

Cargo passes absolute paths for crates outside a workspace, so `file!()` would put the checkout's location into
traces. `--remap-path-prefix` in `RUSTFLAGS` would change every fingerprint and rebuild everything. A
`RUSTC_WRAPPER` script adds the flag without cargo noticing. It takes the place of a `build.rustc-wrapper` in
cargo's configuration; one in the environment is chained.

A mutation copies the patched crate and its dependents to another path, so cargo gives them other artifacts.
All mutations of a crate use one copy, under a lock, and only changed files are rewritten.

## Finding a node's process

A pid with its start time from `/proc` survives pid reuse, but `cluster down` on a copy of a data directory
would then stop the original cluster. Instead, a node's standard input is its locked pid file. The lock ends
exactly with the process, and is not copied. Signals go through a pidfd that is opened between two checks of the lock.

## From an edit to the first checked state

Four fifths of the rebuild of the log is LLVM optimizing the whole crate again. The checker's build now
compiles the protocol crate incrementally, and nothing else. These are seconds of user CPU time from
`bench/measure_edit_latency.sh`, on a loaded 32-core AMD EPYC virtual machine, three edits each.

| Edit | Whole crate | Incremental |
|---|---|---|
| Local code | 13.9 to 14.2 | 5.7 to 6.6 |
| A new line with a new message | 13.5 to 14.3 | 7.3 to 10.5 |

Three of the log's quick scenarios took 12.1 to 14.6 s of CPU time with the whole-crate build, and 10.7 to
13.9 s with the incremental one, so the smaller codegen units cost the search nothing measurable.
