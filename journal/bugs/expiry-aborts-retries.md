# Retries expired too early beside a slow group, and too late after a gateway's death

**Found by** a model that wrote none of the code, checking recorded histories with slow disks.

| How it showed | Cause | Fix |
|---|---|---|
| With syncs of 600 ms in one group, few of four transactions a second committed | Each expired first attempt raised an abort floor, which also ended the retries that had a longer timeout | While a retry is prepared, the shard withdraws the vote of the expired part instead. A vote is sent once, so the sequencer or gateway that drops it knows that it never commits |
| A gateway that died during a retry blocked its keys for 2 s | The longer timeout did not depend on the gateway | The shard pings the gateway of a retry after each half of `prepare_timeout`, and aborts it after a whole one without an answer |

Withdrawing only at the sequencer let nothing commit: the second attempt gathers its votes at the gateway, and still has the short timeout. Extending first attempts while their gateway answers was rejected: a transaction with a dead group would hold its keys at the healthy ones four times as long.

**What remains.** After its failover, the sequencer lacks the votes. It cannot rule out that one is still on its way to a later leader, so it needs the durable floor, which aborts the shard's other old transactions. Their gateways repeat them.
`votes_that_the_sequencer_has_lost_abort_no_other_transaction` is expected to fail.

**Tests.** `expired_first_attempts_do_not_abort_the_retries_of_others` and `the_retry_of_a_dead_gateway_expires_early` in the store's simulation, and the scenarios `withdrawn-vote`, `withdrawn-gathered-vote` and `probed-coordinator`.

**Cost.** If nobody has the vote, that part stays for a second `prepare_timeout`.
