# A slow joiner superseded itself

**Found by** a model that wrote none of the code, testing [the exclusion of superseded processes](superseded-process-votes.md), which had introduced it. No release has it.

**How it showed.** A replica with a slow disk got the reply to its rejoin only after a failover. It then reported `superseded`, although no other process existed, and never voted again.

**Cause.** The late reply admitted it, and its request to the new leader revoked that. It asked again with a new id. The reply to the older id then admitted it, and ended the period in which it expects admissions of its own.

**Fix.** A joiner ignores a reply to an earlier id.

**Rejected.** Accepting that reply and keeping the period open. Each admission would be revoked by the next request, without end on a slow disk.

**Test.** `reply_that_arrives_after_a_failover_does_not_supersede_its_own_process` in the log's simulation. No scenario covers it: it takes three rejoins and an election.
