# A healthy leader moved to a follower that had just restarted

**Found by** a model that wrote none of the code, testing [the rule that moves leaders](../slow-machines.md) on processes.

**How it showed.** All nodes ran on one machine with a CPU pressure of 75%. Six restarts of followers caused four transfers with the reason `slow`. 0.7.0 had none, and so had a run without restarts.

**Cause.** Missing samples count as zero, so a new process reported no pressure and no timer lateness. One faster follower of two suffices, and the leader no longer has to be slower than its own past.

**Fix.** For its first 16 ticks, a follower reports peaks that no leader exceeds.

**Test.** `restarted_follower_takes_no_leadership_from_an_equal_machine` in the log's simulation.

**Cost.** A slow leader cannot move to a replica within 2 s of that one's start or resignation.
