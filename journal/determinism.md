# Enforcing determinism

## Problem

Version 0.2.0 ran each step twice and compared the results. A program that depended on the order of a
`HashMap` passed 12 of 40 runs, and one that read the clock in whole seconds nearly always. The checker
was also built without overflow checks, so `count -= 1` at zero passed.

## Options

| Option | Result |
|---|---|
| More repeats | Not built: no count catches a clock in hours, a process id or a rare order. |
| A lint in `choreography!` | Not built: it sees neither helper functions nor types. |
| A call graph of the executable | Not built: trait objects make nearly everything reachable. |
| Define the C library's functions in the checker executable | Chosen. It covers all dependencies, and names the step. |
| Read the per-thread counter of `RandomState` around a call | Chosen. It also rejects a map that is never iterated, because iteration cannot be observed. |
| Compare the writable statics of the symbol table around a call | Chosen. A static that no step writes is a constant. |
| Scan the MIR of the local crates | Chosen for what has no call to intercept: addresses, `thread::current`, `env::vars`. MIR text is unstable, so a test pins the patterns. |

## What went wrong

- The statics that `choreography!` generates hold a `OnceLock` for their schema hash. Watching them took
  21% of the samples of `whole-store`, and would have serialized every step. They are now skipped.
- The checker's own node cache was a `HashMap`.
- mimalloc may read the clock inside any allocation, so the checker wraps its allocator to hide that. The
  wrapper also blocks a thread whose step is overdue, which ends the growth of an endless recursion.
- That recursion ignored every limit because it ran while a request was *classified*, and only steps were
  under the watchdog. Classifications and view predicates now are too.

## Overflow and debug assertions

With checks only in the checker, a node would wrap at values that no scenario reaches, and would skip the
side effect in `debug_assert!(set.insert(x))`. So both builds get the same settings. Debug assertions also
enable the standard library's precondition checks, so they are on only if the local crates have any.
