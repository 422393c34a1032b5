# A shard's leader with a replaced session waited for ever

**Found by** a model that wrote none of the code, resuming snapshots with restart proofs.

**How it showed.** The new leader's disk preceded the group's last session. Its requests timed out, and the only problem shown was the transient wait for a comparison.

**Cause.** The sequencer ignores the reports of an earlier session, and the leader claimed none, since it had one.

**Fix.** The sequencer tells such a leader that its session has ended. The claim is then compared as any other: the group serves if it has lost nothing, and is otherwise reported as behind.
A refusal without a claim was rejected, since it would stop a group that has lost only the grant. The repeated grant of a session now also compares the claim of a new leader.

**Tests.** The two `leader_with_a_replaced_session` tests in the store's `forked_rollbacks/failovers.rs`, and the scenario `failover-to-replaced-session` with a mutation.

**Cost.** None in other failovers.
