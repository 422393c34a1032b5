# Without the sequencer, a transfer of leadership stopped a shard's reads

**Found by** a model that wrote none of the code, testing recorded histories.

**How it showed.** The sequencer was down, and a shard's replica of rank 0 returned. It took the leadership after 10 s, and the shard then refused reads and renewals.

**Cause.** A new leader answers nothing until the sequencer has [compared its history](failover-to-resumed-snapshot.md). The log knew nothing of that, and an idle shard does not notice the outage.

**Fix.** A gateway that has missed the sequencer in two probes tells every group in each further probe. A serving leader then calls `Context::pin_leader` for 5 s, which suspends the transfers for balance and for speed.
Letting a successor inherit the comparison was rejected, since a renewal also needs the sequencer to have stored the new term.

**Limits.** A transfer in the first 3 s of an outage is still a failover, as is a stop of the leader.

**Test.** `returning_replica_leads_again_only_while_the_sequencer_serves` in the store's `forked_rollbacks/failovers.rs`. The checker has no such transfers.

**Cost.** During an outage, each gateway probes all groups about once a second, and a slow leader stays.
