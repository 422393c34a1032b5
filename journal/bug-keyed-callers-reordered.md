# After restarts, the callers of a keyed instance resume in a random order

**Open.**

**Found by** a model that wrote none of the code, comparing the checker with a node.

**How it showed.** Two durable jobs joined one keyed call, with a restart after each. The checker passed the invariant that they finish in order.
A node reversed them in 10 of 20 trials.

**Cause**, from reading the code. `load_stored_frames` rebuilds the callers in the order of `FrameId`, which includes the boot nonce. The checker varies nonces only if the protocol reads one.

**Proposed fix, not tried.** Store the order in which the callers joined.
