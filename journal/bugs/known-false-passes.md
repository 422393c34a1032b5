# Invariants skipped the setup, and hand-written code hid state

**Found by** a model that wrote none of the code, testing the checker.

**How it showed.** An invariant that was false between two requests of the setup passed. So did a count that a hand-written encoding and `Debug` both omit.

**Cause.** The setup inspected no state. The checker finds lost state only by comparing `Debug` texts.

**Fix.** Node, pair, group and global invariants are evaluated after each step of the setup. `pavane check` rejects a type whose encoding is
hand-written if its `Debug`, or that of a field at any depth, is too, unless `complete-encodings` in its manifest names it.

Two shipped invariants describe the lease that their setup creates. `defer_invariant` keeps their meaning.

| Option for hidden state | Result |
|---|---|
| Test whether each field's name occurs in one of the two | Rejected: a name can occur without its value being written |
| Run sampled schedules on nodes that are never decoded | Not built: a sample cannot support a pass |

**Siblings.** `serialize_with`, a hand-written decoder, and a skipped field whose own type has a hand-written `Debug` count too. Five shipped types needed the
declaration. Reading them showed that `Store::logged_bytes` is such state, so the checked archive counts no bytes of changes; docs/guide/assumptions.md lists it.

**Not changed.** A large scenario still gets no variant. Its report prints `independent timing values <= 1`, so the pass is true within its bounds, and
`require_variants` removes that bound. Ending as incomplete would refuse every large scenario with symmetry.

**Tests.** `invariants_apply_between_the_steps_of_the_setup`, and `state_that_both_the_encoding_and_debug_may_omit_is_rejected`.

**Cost.** Users with such an invariant or type must declare it.
