# The checker never delivers a request after its client has given up on it: a false pass

**Open.** Found by a model that wrote none of the code, testing the checker. Its script is in `tests/known-bugs`.

- **Trigger:** a client sends `reserve`, and `cancel` if it gets no answer. The scenario has `allow_losses(UNLIMITED)` and restarts, and the
  invariant that a cancelled seat is free.
- **Expected:** a violation, because `reserve` can arrive after `cancel`. A retry that overtakes its first attempt is the same case.
- **Got:** `passed`, exit code 0. On a node, `reserve` with one delayed TCP segment leaves the seat cancelled and reserved.
- **Repeated:** 3 of 3 runs. **Control** (a `yield` at the start of `reserve`, which moves the same delay into the node): a violation.
- **Cause:** `Disconnection` in `crates/pavane-checker/src/system/steps.rs` has only `BeforeRequest` (the request never runs) and `BeforeResponse`
  (its first step runs at once). Both release the client's next request only then.
- **Proposed fix:** add a third outcome that ends the request as `Unknown` and leaves it in flight without a client.
