# Code in the fingerprint

## Problem

`if c.(ok) { s.{ commit } } else { s.{ abort } }` and the same with `!ok` and exchanged arms had one fingerprint, so a label
of the first build aborted a committed transaction in the second.

## Options

| Hashed code | Result |
|---|---|
| Conditions and patterns | It misses a negation that moves into a `let` or a method, and two exchanged messages of one type. |
| Every token | A changed duration or event would need a drained deployment. |
| What selects an arm, is inside one, or computes a message, variable or argument; the position of other local code | Chosen. |

Two `a.{ ... }` of one name with the same variables could be exchanged unnoticed, so those are hashed whole if frames can be
stored. The bodies of two methods can still be exchanged.

## Frames of 0.1.0 and 0.2.0

Their ids hash only the layout, so nothing shows that the conditions are unchanged. Accepting them always keeps the fault for
one upgrade. Accepting them only where the layout leaves nothing to exchange was tried first: it refused every unchanged
procedure with a label, including the two-phase commit and saga examples. They are now accepted whenever the layout is equal.
Frame addresses and call keys still derive from the layout hash, so resumed instances keep them.
