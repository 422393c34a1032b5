# A member that restarted after a durable quorum loop stopped for ever

**Found by** a model that wrote none of the code, testing generated protocols.

**How it showed.** One of three members was down during 2,000 rounds with `until majority`. After its restart it ran about 1,030 rounds, and stopped.

**Cause.** The receiver had ended without a tombstone, so the late replies looked as if they had overtaken its start. Beyond `mailbox_limit` they were deferred, and the paused sender is a root of the collector.

**Fix.** A gather that need not wait for all, and a receive that times out, mark the innermost frame that is in a loop. That frame then leaves a tombstone. Points whose late messages are dropped anyway are exempt.
A tombstone for every part with unbounded input would also have worked, but would give each ordinary durable call one. Counting the missed messages would add a counter to the checker's states.

**Test.** `a_member_that_returns_after_the_loop_runs_all_of_its_rounds`, with a gather and with a timeout. It failed before: the member never ran the statement after the loop.

A model that reviewed this fix found the same stop after a recursion, which has no loop. The outermost frame whose part recurs among the callers is now marked instead.
`a_member_that_returns_after_a_recursion_runs_all_of_its_rounds` failed before.

**Cost.** Such a loop or recursion leaves a tombstone until the next sweep.
