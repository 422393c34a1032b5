# A search never ended if only a `key` made a procedure durable

**Found by** a model that wrote none of the code, testing users' protocols.

**How it showed.** One request on two nodes was incomplete at any time limit.

**Cause.** Without a procedure that is marked `durable`, the checker created no budgets for durable messages, so sweeps of the collector were unlimited.

**Fix.** It uses `System::list_durable_procedures`, which follows keys and calls.

**Siblings.** `allow_duplicates`, flow control and the search for work of the collector had the same test.

**Test.** `a_keyed_callee_gets_the_budgets_of_durable_messages`.

**Cost.** None.
