# An unchanged program could not resume a frame of 0.4.0

**Found by** a model that wrote none of the code, testing [the fix for macros in local code](question-mark-inside-macro.md), which
had caused it.

**How it showed.** A procedure with `vec![Slot { owner: 0 }; 2]` and a variable `owner` got another fingerprint, and its node refused
its stored frame.

**Cause.** The compiler now parsed that form of `vec!`, and so no longer counted `owner` as a live variable.

**Fix.** That form keeps the variables that 0.4.0 counted.

**Test.** A case in pavane-compiler's tests/compiler/projection.rs.
