# The searches of one scenario shared a checkpoint

**Found by** a model that wrote none of the code, testing the checker.

**How it showed.** A search with the default sweep of the collector panicked when it was resumed. A search that had to give up symmetry
never resumed.

**Cause.** The main search, the probe for the collector, the search with a sweep and the search without symmetry had one path, and the
first three also one key. Each loaded or overwrote the file of another.

**Fix.** The path and the key name the search. A search whose symmetry is refuted saves nothing: a resumed one does not verify its
stored steps again, so with a file of its own it could have passed.

**Test.** `the_search_with_the_default_sweep_resumes_from_its_own_checkpoint` and
`a_search_without_symmetry_resumes_from_its_own_checkpoint` in pavane-checker's tests/parity.

**Cost.** None.
