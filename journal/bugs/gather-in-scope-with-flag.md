# A gather inside a `scope` that reads a flag never ends in the checker

**Found by** a model that wrote none of the code, comparing the reductions with the oracle.

**How it showed.** After a gather of two replies inside `scope a.(!context.is_stopping())`, even `assert(false)` was `passed, complete`. With a `scope` on a field that failed at one of two symmetric
leaders, decoupled search found a real violation, but reported `incomplete` because it had no schedule.

**Cause.** Both engines assumed that only the waiting frame decides whether a reply is stored, but each step first tests the scopes around it.
With a flag, a reply has two outcomes: it interrupts the scope, or is stored. The stateful engine omitted the storing outcome as partial, and looked for gathers only in outcome 0, so it never stored a reply.
Decoupled search kept one probe state for each frame, and used one whose scope had failed for states in which it held.

**Fix.** `Transitions::run_encoded`, through which every engine gets its steps, clears `is_partial` in a step with several outcomes. Such a reply is an ordinary message.
`identify_gather` also hashes whether a scope around the frame, or around one of its callers, has failed. If that test reads a flag or a sample, one evaluation does not decide it, and the state is its own probe.

Delivering one reply to tell the two kinds of state apart was rejected: a reply that ends the gather is not stored in either.

**Tests.** `crates/pavane-checker/tests/choreographies/scoped_gathers.rs` compares the engines with the oracle, for a join gather and for a gather in a call.

**Cost.** The replies of a gather inside a scope that a flag can end are explored one by one. Decoupled search evaluates the scopes once for each node state with an open gather.
