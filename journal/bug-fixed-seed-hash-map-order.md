# A hash table with a fixed seed had another order in the checker

**Found by** a model that wrote none of the code, testing the checker.

**How it showed.** A monitor proved that the first key of a map is 1. A node returned 2.

**Cause.** The order depends on the number of buckets. The checker decodes each node before a step, which gives a table the fewest.

**Fix.** `pavane check` rejects the iteration of a `HashMap` or `HashSet` with a custom hasher in the MIR of the local crates: its own methods,
`for`, the standard functions that take an `IntoIterator`, and the crate's generic functions that iterate over a parameter. The first
version missed a function that only passes its parameter to one of those, which another model found.

| Option | Result |
|---|---|
| Reject every table with a custom hasher | Rejected: lookups are sound, and the manual recommends them |
| Reject iteration with any hasher | Rejected: it would hit code that no step runs. The default hasher is detected when a step uses it |
| Rebuild tables in a node after each step | Rejected: a step would cost the size of its state |

**Siblings.** A registry crate, a generic function of another crate or a `Debug` text can still expose the order, which docs/assumptions.md lists.
The store's `HashTable`s of clients are sorted before use.

**Tests.** `only_the_iteration_of_a_table_with_a_custom_hasher_is_found` compiles 19 cases with rustc, and
`local_code_is_deterministic_checked_for_overflow_and_limited` runs the command.

**Cost.** An iteration whose result has no order, such as a sum, needs a `BTreeMap` too.
