# A custom type passed the check, and lost writes in records of several steps

**Found by** a model that wrote none of the code, testing `Durable` types of its own.

**How it showed.** The type wrote the insertions of a record before its removals. After concurrent requests and a restart, 138 of 172 rows remained.

**Cause.** The checker takes the changes of a field after each step, and a node took them once for each record.

**Fix.** A node stages the changes and the undo of a custom type after each step. The checker cannot verify pairs of steps instead, because it decodes the state between them.
A type that declares `can_batch_changes` keeps one section for each record. The store's `Store` and `Archive` do, so the commit path gains only the test of a flag.

**Cost.** A custom type without that declaration logs one section for each step, and gets no `offset`. One that logs its whole value, such as a wrapper of a `Cell`, does so for each step.

**Test.** `changes_of_several_steps_in_one_record_keep_their_order`.
