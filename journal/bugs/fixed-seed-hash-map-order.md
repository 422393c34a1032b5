# A hash table with a fixed seed had another order in the checker

**Outdated status:** no test on this page is still expected to fail. [Known issues](../../KNOWN_ISSUES.md) lists the open bugs.

**Found by** a model that wrote none of the code, testing the checker.

**How it showed.** A monitor proved that the first key of a map is 1. A node returned 2.

**Cause.** The order depends on the number of buckets. The checker decodes each node before a step, which gives a table the fewest.

**Fix.** `pavane check` rejects code that iterates over or formats a `HashMap` or `HashSet` with a custom hasher. If a local crate has such a
table, or another of the user's crates depends on Borsh, it builds the user's crates once more without optimization, and reads the call graph from
their LLVM IR. Each instance of a generic function is a symbol there, with its type arguments. A table's type counts if a decoder creates it or local code names it.

| Option | Result |
|---|---|
| Search the MIR of the local crates | The first two versions. MIR is generic, so they missed a generic type, a trait object, another crate and `Debug` |
| Reject every table with a custom hasher | Rejected: lookups are sound, and the manual recommends them |
| Reject iteration with any hasher | Rejected: it would hit code that no step runs. The default hasher is detected when a step uses it |
| Rebuild tables in a node after each step | Rejected: a step would cost the size of its state |
| Read the symbols of the checker's executable | Rejected: the optimizer inlines `iter`, and Borsh, `==` and Pavane's own `Debug` texts iterate too |

**What remains.** A table of another type, such as hashbrown's `HashTable` or one that a registry crate builds on `Vec::capacity`. The calls do not show
whether its order matters: `IndexMap` hides that of its `HashTable`, and the store sorts its clients. The same holds for a table inside a registry crate
without Borsh, behind a hand-written encoding, because that does not start the second build. docs/guide/assumptions.md lists both.

**Tests.** `only_a_use_of_the_order_of_a_table_with_a_custom_hasher_is_rejected` compiles 35 cases with rustc, and the two tests of
`commands/table_order.rs` run the command. `the_order_of_a_table_that_a_library_implements_is_rejected` is expected to fail.

**Cost.** The second build, which no shipped protocol needs. An iteration whose result has no order, such as a sum, needs a `BTreeMap` too, and so does
a table in the text of a panic.
