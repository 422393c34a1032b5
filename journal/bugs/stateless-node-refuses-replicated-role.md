# A stateless node that gains a replicated role reports lost data

**Found by** a model that wrote none of the code, testing fixes of the operator's commands.

**How it showed.** A node without a group gained a replicated role more than 24 hours after `init`. It refused to serve, although it had never stored data.

**Cause**, from reading the code. [The deadline](reimaged-ungrouped-replica-serves-empty.md) now covers such nodes.

**Decision.** It stays as a cost of that fix, without a test. Without the deadline, a reimaged node serves empty, which is worse than a refusal that names `accept-loss`.
