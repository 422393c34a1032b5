# Variables and cleanups of an interrupted `par`

## Problem

`let mut done = a.(0); within a.(T) { par { a.{ done += 1; } } and { wait a.(false); } }` left `done` at 0. A block runs in a
child frame with a copy of each mutable variable, and returned it only at its end. One test asserted that stale value.
Reading the code showed three more faults: a `scope` tested the stale copy, the cleanups of cancelled children ran after
the parent had continued, and an abandonment inside a block required the block's results to be defined.

## Options

| Option | Result |
|---|---|
| Refuse such programs | They are legal, and a `cleanup` that releases a lock needs exactly this. |
| Pull the values from the children at the interruption | The condition of a `scope` still reads the stale copy, and an abandoned child is already gone. |
| Each block pushes its variables to its parent after each step | Chosen. It covers conditions, nesting and restarts, because the parent is stored in the same log record. |

Only a mutable variable that is declared outside a region around the `par` is pushed, so other programs pay nothing.

## Order of cleanups

The node now abandons the descendants, innermost first, before the interrupted frame steps. An inner cleanup can make the
outer condition hold again, so the node selects the failed scope first, and passes it as `Wake::ScopeFailed`.
