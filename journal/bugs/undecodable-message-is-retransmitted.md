# A durable message that failed `from_encoded` was retransmitted for ever

**Found by** a model that read the code of durable messages.

**How it showed.** The receiver rejected each copy, and no command could end the instance, so no drain succeeded. If `from_encoded` panicked, each copy ended the node: 30 times in the test's minute.

**Cause.** Only an acknowledgement ends a retransmission, and dropping the message would lose a step of the instance. A message for a paused frame is decoded outside any step, so a panic there had no suspension.

**Fix.** The receiver suspends the instance, and `status` lists it with the error. After `abandon` or `discard` it acknowledges and drops the message. Until then the sender keeps it, for a build that decodes it,
so the suspension is not stored. A panic in decoding for the mailbox counts as such an error.

**Cost.** The receiving instance no longer takes its timeouts while the message fails. A panic is logged at each retransmission.

**Test.** `resolution_drops_a_message_that_fails_to_decode`, which failed with "no instance is suspended", and `message_whose_decoding_panics_ends_the_node_once`.
