# The shape of generated frames

## Problem

A frame must be stored, hashed and resumed at any blocking point, hold no dead value (the checker
would count states that differ only in it), and run the user's Rust with `self` as the role and with
errors at the user's line.

## Options

None of the rejected options was built; the reasons are from working examples through.

| Option | Verdict |
|---|---|
| `async` blocks | Their state cannot be encoded, cloned or compared. |
| One struct of `Option`s and a program counter | Every use needs an unwrap, and moves in local code stop being checked by rustc. |
| An enum variant for each blocking point, with the rest of the program repeated in each step | A sequence of conditional receives makes the code quadratic, and rustc reports each type error several times. |
| The same enum, with a variant for every basic block | Every variable that crosses a branch would need a type annotation. |
| The same enum, with a *join* only where several steps meet | Chosen. No code is repeated, and a value that is live at a join is live at some blocking point, so it has a type already. |

## Consequences

- A step is a method of a private trait that is implemented for the role, because a role of another
  crate cannot get inherent methods, and `self` must be the role.
- `get_condition` has only references into the frame. Cloning the variables would copy a key or a
  transaction at each evaluation, so the compiler rewrites `x` to `(*x)` in the condition, with Rust's
  scoping rules. It clones only a variable that occurs in a format string or an unknown macro.
- Variables keep their identifiers, since renaming cannot reach into format strings. The price is
  an error when a variable shadows one that is used again later.
- Borsh derives stop at 256 variants, so the encoding is written out.
- At first a `scope` protected only its own frame: a called frame could step between the
  failure of the condition and the wake of its caller. The node now tests the scopes of a frame's
  callers first, once the role has made any call inside a scope.
