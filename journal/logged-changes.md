# Making the log, the encoding and memory agree

## Problem

`std::mem::take(&mut self.jobs)` on a durable `Table` logged nothing, so the jobs were back after a restart. The checker
passed the program, because it restarts a node from the field's encoding and not from its changes. It also reset a
`#[borsh(skip)]` cache between steps, which a real node keeps.

## Replaced values

| Option | Verdict |
|---|---|
| Reject `take` and assignments in the compiler | The macro does not see the role's methods. |
| Remove `Default` and `Clone` from the durable types | `swap` needs neither. |
| A flag that is set in new values | Misses a swap of two fields, and a value that is put back later. |
| A token that the role and the value both hold | Chosen. A mismatch logs the value whole. |

A user's own `Durable` type has no token, so only the checker finds its replacement.

## Verification

After each step the checker applies the changes to the previous encoding, and rebuilds the field from a pass in the
smallest chunks, with the changes before and inside it. It compares `Debug` texts before and after decoding, because
`Data` requires neither `PartialEq` nor `Clone`. State that both the encoding and `Debug` omit stays invisible.
Replaying chains of steps on a node that is never decoded would find it; that was not built.

CPU seconds of the quick suites on one thread, three runs each, on a loaded 32-core machine:

| Version | two-phase-commit | replicated-log |
|---|---|---|
| No verification (the runs beside the last row) | 5.2 to 6.2 | 13.9 to 15.8 |
| Every frame after every input (under more load: 6.4 to 10.5 and 13.0 to 24.4 without) | 39.7 to 58.2 | 22.1 to 38.0 |
| Only the frame that stepped | 26.3 to 28.7 | 18.3 to 19.7 |
| Formatting exposes no member | 8.1 to 8.9 | 19.8 to 22.5 |

The first guess, that formatting was the cost, explained only a fifth of it. Formatting a `Member` tells the checker that
code has seen its id, so each step was repeated under more permutations.
