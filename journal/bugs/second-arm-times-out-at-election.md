# The request of an `else` arm timed out at an election

**Found by** a model that wrote none of the code, testing users' protocols.

**How it showed.** A request went to the new leader, which applied it. Its timeout of 60 s fired within 0.6 s.

**Cause.** Only a message with the point 0 counted as a request that needs no earlier message. Each arm's first message has a point of its own.

**Fix.** The compiler lists the points that can be the first of each part. Testing the point's `Arrival` was rejected: the sender's executable lacks the receiver's part.

**Siblings.** The first messages of a callee's arms are covered too.

**Test.** `crates/pavane/tests/language/elections.rs`, which failed before the fix.

**Cost.** A message that is the first only on some paths leaves the timeout its full duration on the others.
