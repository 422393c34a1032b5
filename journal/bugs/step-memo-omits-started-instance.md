# The step memo reused a step in a state with another use of the nonce

**Found by** a model that wrote none of the code, listing what a step reads from the roles that it does not access.

**How it showed.** One role of a node read the boot nonce, and another had a timer. A correct protocol was incomplete, with "a step has different results in two states", in a build that repeats
every use of an entry. An optimized build repeats one in 64, so it could also have restarted with a nonce that code had read.

**Cause.** Under `unused-nonces`, a step records the use of the nonce in the header only if no role of the node has started an instance. The key had only the roles that the step accessed.

**Fix.** The key says whether any role has started an instance.

**Test.** `nonce_of_two_roles` in `parity/reduction_conditions.rs`.
