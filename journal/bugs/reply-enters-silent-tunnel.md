# A reply enters a tunnel that its receiver has left

**Symptom.** Once, `five_machines_commit_within_five_seconds_of_each_broken_link_as_root` had no commit within 5 s.

**Cause, from the nodes' logs.** A gateway still reached a shard's leader through the tunnel of an earlier fault, and the next fault cut off that relay.
The gateway found the tunnel silent after 0.7 s, returned to the direct link, and retried. The leader used the tunnel for another second, so the reply was lost, and a retry waits 4 s.

**Fix.** A node that leaves a silent tunnel tells its peer on the direct link, ahead of its retries.

**Test.** Only the test above reaches this sequence, and rarely. Fault injection cannot make one side's direct pings succeed while the other's fail.
