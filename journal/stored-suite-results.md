# Stored results of a suite

## Problem

Reuse, partitions and merging were a script that named this repository's five crates.

## The key of a result

| Key | Defect | Use |
|---|---|---|
| The sources | Misses `env!`, flags of rustc and included files | Merging, where the machines' builds may differ in bytes; mutations |
| The checker's executable | Misses code that only a mutation enables | Reuse of a pass |

Only passes are reused, so a violation always has a fresh trace. The key covers a whole crate: any edit that changes its checker repeats all its scenarios.
The durations that balance partitions are a committed file, because shares computed from each machine's own results would overlap or leave gaps.

The script's comparison of two engines, and its columns of processor time and memory, have no replacement.
