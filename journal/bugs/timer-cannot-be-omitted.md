# A scenario could not leave out a timer that is due during a wait

**Found by** a model that reviewed the continuation.

**How it showed.** A scenario with `limit_starts("create_cut", 0)` and a monitor that assumes no cut ended as incomplete.

**Cause.** A continuation starts every procedure that could postpone a timeout, whatever its budget, and a property that then fails is undecided.

**Fix.** `omit_procedure` keeps a procedure out of the search and of every continuation, and the result names that as a contract. Giving `limit_starts(.., 0)` that meaning
would have changed verdicts silently: a wait that the timer ends would be a deadlock, and one that it renews for ever would pass.

**Test.** `an_omitted_timer_does_not_start_during_a_wait`.

**Cost.** None.
