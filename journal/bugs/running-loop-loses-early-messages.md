# A request is abandoned although the loop that it awaits still runs

**Found by** a model that wrote none of the code, testing keepalives.

**How it showed.** Without a fault, a request ended as `unknown` once one name was `abandon_timeout` ahead of another's loop.

| Shape | Cause |
|---|---|
| A producer sends inside a `call` or `par`, ahead of the consumer's loop | The messages of later iterations have no frame yet, and `has_later_calls` excludes the calls of the running loop |
| The producer binds a name in each iteration, or after the consumer's loop, which then awaits the consumer | The consumer does not know that name yet, so it sends it no keepalive |

**Fix.** A loop keeps the messages for its own later calls and blocks if their sender can run ahead, that is, unless the receiver binds it in each iteration. A call that begins with a timeout is still
[excluded](loop-loses-message-of-later-call.md), since its messages may as well be late. Keepalives also go to the names in a frame's buffered messages. The checker's continuation does both.

| Rejected | Because |
|---|---|
| Keep the messages that arrived after the last one that a call took | A fast sender's message for a later iteration can precede a slow one's for this one |
| Remember the addresses of ended calls | It misses calls that an interruption has skipped, whose messages an endless loop would keep |
| Keepalives from the binder | It may have ended |

A model that reviewed the fix still saw 4 of 13 shapes fail, with the name in a message for a call or a name that had not started. Those entries now send keepalives too:
`a_loop_keeps_alive_the_names_in_messages_for_frames_that_have_not_started`.

**Still open.** An instance keeps the messages of at most `mailbox_limit` calls, and none of a call that begins with a timeout, since it cannot tell them from late ones.
`a_loop_keeps_the_messages_of_more_calls_than_mailbox_limit` is expected to fail.

**Cost.** Late messages of such a call may stay until its loop ends. A frame that sends keepalives decodes its buffered messages that have names, eight times in an `abandon_timeout`.

**Tests.** `a_loop_keeps_the_messages_and_names_of_its_later_iterations`, `a_loop_keeps_alive_a_name_whose_binding_it_has_not_taken_yet`, and for the checker `a_running_loop_keeps_alive_the_name_in_a_waiting_message`. All failed before.
