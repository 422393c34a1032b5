# A repeated reservation missed a notification

**Found by** the checker, in the first run of the nightly suite after its continuation began to judge the steps of long waits.

**How it showed.** `reservation-without-sequencer` reported that the condition of `reserve_bytes` held without a notification. On a cluster that call waited for its timeout, and its answer was right.

**Cause.** A reservation expired while its call still waited at the shard. The gateway's next call queued it again, at the head. Only a removal notified the waiters.

**Fix.** `queue_reservation` notifies the waiters of the reservation that it adds.

**Test.** That scenario, which fails without the notification.

**Cost.** One lookup of a signal for each reservation of a large commit.
