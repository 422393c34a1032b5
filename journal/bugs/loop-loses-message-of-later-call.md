# A long loop lost the message of a call that followed it

**Found by** a model that wrote none of the code, testing [keepalives](loop-does-not-keep-outside-name-alive.md).

**How it showed.** A name polled for 35 s. Another had already entered their next call and sent its message. The request ended as `unknown`, without a fault.

**Cause.** The message waited under the address of a frame that had not started, which no keepalive reaches.

**Fix.** The compiler marks the states that a call with several names or a `par` can follow, outside their own loop. While such a frame runs or awaits a loop,
its role keeps the messages of that instance's unstarted calls. A volatile address does not show whether its call is still to come, so an instance keeps
those of at most `mailbox_limit` calls. A lineage, as durable messages carry, was rejected: it would lengthen every volatile message inside a call.

**Siblings.** A loop in a callee, and a loop of a third name, are covered.

**Tests.** `a_loop_keeps_the_messages_for_the_calls_that_follow_it`, which failed before the fix, and `a_loop_keeps_no_late_message_of_its_own_calls`.

**Cost.** Late messages of such an instance may stay until its loop ends.
