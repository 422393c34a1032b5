# A group never ran a loop whose body always leaves it

**Found by** a model that wrote none of the code, comparing random procedures on a cluster with its own interpreter.

**How it showed.** A group's first statement was `while g.(condition) { ...; break; }`. The request was answered, no member acted, and the
checker passed an invariant that the source violates.

**Cause.** A name is activated before a loop only if it acts in an iteration that can repeat. Otherwise its activation precedes its first action,
which here lay inside a statement that each member decides for itself. The sender skips such a statement, and so never sent it.

**Fix.** The activation of a group precedes the outermost such statement. Removing the edge that gives this loop a cycle was rejected: the
activation would stay inside the loop, and correct procedures would get new fingerprints.

**Siblings.** The same holds for `return;`, and for nested loops with a labelled `break`. Labels and bindings follow an action of their own sender.

**Test.** `crates/pavane/tests/language/group_loops.rs`, which failed before the fix.

**Cost.** Only the affected procedures get a new fingerprint.
