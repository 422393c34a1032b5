# Every lease whose handoff began in an outage of the sequencer expired

Seen by a model that wrote none of the code, which lost 10,000 of 10,000 leases in an outage of 60 s.

The shard appended the handoff, but nobody could learn the new token, and the previous holder's renewals of the old one had no effect. A renewal with any token now restarts
the timer while the lease's last change has no position. Holding handoffs at the gateways would still lose those that begin before the probes know.

`sequencer_outage::a_lease_outlasts_an_outage_that_interrupts_its_handoff` in the store's simulation lost 30 of 30 before the fix. The scenario `renewal-during-handoff` catches
`previous-token-extends-nothing`. A lease can outlast such an outage by one `ttl_ms` because of a stale holder.
