# Healthy leaders moved to the machine that lost packets

One machine lost 10% of its inbound packets. It soon led, with a p99 of 202 and 224 ms instead of 68 and 23.

**Cause.** The metric was the machine's count of retransmissions. TCP counts a loss at its sender, so the leader appeared slow, and the receiver healthy.

**Fix.** Replicas count for each link, and [attribute the loss](../slow-machines.md) to the end whose other links are bad too.

**Test.** `loss_in_either_direction_is_attributed_to_its_machine_alone` in `crates/pavane-runtime/src/server/pressure/link_loss.rs`.
