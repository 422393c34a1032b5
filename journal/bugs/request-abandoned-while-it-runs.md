# A request was abandoned after 30 s, although its loop or `within` still ran

**Found by** a model that wrote none of the code, testing long requests without any fault.

**How it showed.** Three kinds of request were refused as `unknown`: one with a `within` of 45 s around a call, one whose outer loop waited for an inner one, and one whose producer had left a loop that its consumer still ran.

**Cause.** Abandonment tested only the timeouts of the waiting frame, not those of its callers. A frame sent no keepalive to a name that acts in each iteration of its loop, even if another loop was the running one, or that name only sends.

**Fix.** A frame is not abandoned while a caller has a timeout, on a node and in the checker. Only the frame whose own loop runs omits names, and only those that get a message from it on every path through the iteration.
The messages for later calls are kept by the same distinction.

Listing every name would keep one alive for ever whose message an endless loop has withheld, which `a_name_whose_message_is_lost_is_still_abandoned` forbids.

**Cost.** At most 8 more keepalives for each name and `abandon_timeout`, from frames older than an eighth of it.

**Test.** `an_inner_loop_keeps_alive_the_names_and_messages_of_an_outer_one`, `a_loop_keeps_alive_a_name_that_has_run_ahead`, `a_call_lasts_as_long_as_the_within_around_it`.
