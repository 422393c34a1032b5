# A stall of all disks moved the leadership

**Found by** the developers, with stalls of 8 to 10 s.

**How it showed.** No election followed the stall, but the leader then resigned as slow.

**Cause.** A follower syncs small records on its event loop, so it takes no sample during a stall. The leader takes one for each probe that times out. After a long stall
its median stayed high for five probes, while that of the followers had never risen.

**Fix.** A leader discards its samples of syncs and round trips when no majority answers a probe. More probes before a transfer would only need a longer stall.

**Test.** `stall_that_blocks_the_followers_causes_no_transfer`, and the scenario `unanswered-probe-2` with its mutation.

**Cost.** A slow leader that also misses a probe needs four new samples.
