# A hung disk on the leader's node stopped a group whose follower lacked an entry

**Found by** a model that wrote none of the code, testing the log.

**How it showed.** No commit succeeded for 15 s, although two healthy replicas were voting and connected.

**Cause.** Only the replica on the leader's node served pulls, and its reply waits for its own sync.

**Fix.** After a timeout, every replica with a longer log and an entry of the current term answers. Such a log is a prefix of the leader's. Stepping down earlier
would cause elections when all disks stall.

**Test.** `follower_catches_up_from_another_while_the_disk_of_the_leader_hangs`.

**Cost.** The group still waits one `quorum_timeout`. From a timeout to the end of that catch-up, each chunk may be sent by several replicas.
