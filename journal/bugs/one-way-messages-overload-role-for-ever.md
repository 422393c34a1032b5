# One-way messages overloaded a replicated role for ever

**Found by** a model that wrote none of the code, testing the projection.

**Symptom.** After 16 MiB of reports that changed only volatile state, the role refused every request with 429.

**Cause.** Each payload counted toward the backlog until a batch took it, and the log takes a batch only for a change or an
output.

**Fix.** Each round clears the count if the role has neither. Taking an empty batch was rejected, since it costs a majority round.

**Siblings.** An unreplicated role already cleared it, and requests use the same count.

**Tests.** `messages_without_a_write_or_an_output_leave_no_backlog`.

**Cost.** None.
