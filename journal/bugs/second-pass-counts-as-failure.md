# With `timeout_limit = 1`, no query could take a second pass

**Found by** a model that wrote none of the code, checking histories under random settings.

**How it showed.** Every scan, log page or read of several keys with a value of 100 KB was refused, without a fault.

**Cause.** The first pass counted as a failed attempt.

**Fix.** The second pass runs whatever the limit is. The first still counts, which gives the large one the longer timeouts of a retry.

**Test.** `a_second_pass_runs_with_a_timeout_limit_of_1` in the store's simulation.

**Cost.** With `timeout_limit = 1`, a query can take two passes instead of one.
