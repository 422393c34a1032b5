# A spawned or keyed instance that panicked after a `yield` ended its node at every start

**Found by** a model that wrote none of the code, testing panics.

**Cause.** The steps of the creator and of the new instance ran before one record was synced. The suspension named the new instance, which the restart forgot, and the creator then made one with another address.

**Fix.** Until the batch with its creation is stored, a step of the instance counts as one of its creator. If that batch reaches the disk just before the exit, the next start suspends the instance too.

**Test.** `a_panic_of_an_instance_that_is_not_stored_yet_suspends_its_creator`, in which the node panicked again before.

**Cost.** Two allocations for each durable instance that a durable step creates.
