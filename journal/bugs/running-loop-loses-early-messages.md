# A request is abandoned although the loop that it awaits still runs

**Open. Found by** a model that wrote none of the code, testing keepalives. [Its script](../../tests/open-bugs/language/running-loop-loses-early-messages/run.py) is expected to fail.

**How it shows.** Without a fault, a request ends as `unknown` once one name is `abandon_timeout` ahead of another's loop.

| Shape | Cause |
|---|---|
| A producer sends inside a `call` or `par`, ahead of the consumer's loop | The messages of later iterations have no frame yet, and `has_later_calls` excludes the calls of the running loop |
| The producer binds a name in each iteration, or after the consumer's loop, which then awaits the consumer | The consumer does not know that name yet, so it sends it no keepalive |

**Why it stays.** No fix was built. The exclusion in the first row is [deliberate](loop-loses-message-of-later-call.md): an address does not show whether its call is still to come, and
`a_loop_keeps_no_late_message_of_its_own_calls` requires that late messages go. A loop could keep them until one of its calls has missed a message.
The second row needs keepalives to the names in a mailbox's messages, or from the binder, which may have ended. The checker's continuation must follow either change.
