# A scenario passes on sampled variants (open)

**Found by** a model, reading the code.

**How it shows.** A variant with over 10,000 transitions gets at most eight random schedules. The report says `sampled`, and the result is a pass.
`a_sampled_variant_is_no_pass` in pavane-checker's `tests/parity/open_bugs.rs` has an assertion that only `require_variants(1)` refutes.

Ranks are in the same class. A continuation gives each node the rank of its index, so under symmetry it judges one assignment of ranks for each state. Only a variant, which has no symmetry, judges all.

**Why it is open.** There are two fixes, and each needs a decision about the shipped suites. Of the first 125 quick scenarios of the examples, the leases and the store, 114 report sampled values.

| Fix | Consequence |
|---|---|
| Search every variant | Up to 15 further searches without symmetry. The scenarios of 13 replicas would not finish |
| `incomplete`, unless the scenario accepts samples with `require_variants(0)` | Each large scenario, shipped or a user's, needs that call in order to pass, and no further execution is explored |

Neither was built. The second changes the condition at which `search_variants` leaves its loop.
