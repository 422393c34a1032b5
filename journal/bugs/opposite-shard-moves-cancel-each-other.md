# Two idle groups that exchanged shards cancelled both moves

**Found by** a model that wrote none of the code, in a random campaign.

**How it showed.** With many recorded outcomes, both sources logged that they took commits faster than the target could copy them. No client was committing.

**Cause.** A copy includes the source's whole queue of outcomes, to which the opposite move appends. Each side's chunks grew to their limit, so each queue grew as fast as it was copied. After 16 chunks without a smaller backlog, a source cancels.

**Fix.** An import raises the backlog with which the next chunk is compared. So only the group's own commits count toward a cancellation. Imports end, because a group drops the outcomes that it already has.
Leaving the imports out of the chunk's size was rejected: the copy must still take them, and would slow to its least pace.

**Test.** `two_idle_groups_exchange_shards_at_the_same_time` in the store's simulation.

**Cost.** None.
