# `until count(k)` on a join counted modulo 2^32

**Found by** a model that wrote none of the code, testing the runtime.

**Symptom.** With `k` = 2^32 from a request, the gather was met without a reply.

**Cause.** `Joined::new` cast its threshold to `u32`.

**Fix.** The threshold saturates. No group has that many members. A wider field would change stored frames.

**Siblings.** A gather without a join keeps its counts as `usize`. The other casts in `gather.rs` are of group sizes.

**Tests.** `a_join_never_meets_a_count_beyond_32_bits`.

**Cost.** None.
