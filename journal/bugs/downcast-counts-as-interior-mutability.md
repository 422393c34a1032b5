# A protocol with the log and `sha2` was rejected as asymmetric

**Found by** a model that installed the tool from git, and wrote a protocol with a replicated role and five common dependencies.

**How it showed.** `pavane check` exited with 2: `swap_value` of a `MemberSet` "may call `AtomicU8::load` for each member".

**Cause.** An indirect call below a collection of members counts as a call of any function, and `sha2` detects the processor's features with an atomic. `swap_value` downcasts, and a downcast calls
`type_id` through a trait object. Every role with a `MemberSet` field, and so the log, reaches it.

**Fix.** The methods of `dyn Any` are not opaque, since no crate can implement `type_id`.

**Test.** A case of `only_interior_mutability_that_a_collection_reaches_is_rejected`.

**Cost.** None.
