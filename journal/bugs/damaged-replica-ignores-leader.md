# A damaged replica that was cut off ignored its leader for ever

**Found by** a model that wrote none of the code, testing damaged logs on real processes.

**How it showed.** A follower with a damaged entry started while its network was down for 4 s. Afterwards it never caught up, also after a restart, and advised `restore` beside a serving leader.

**Cause.** Its query about the entry raised its own term, so it dropped the leader's appends. Only a pre-vote announces a higher term, and the guards of `elect` and `recover` required a readable log.

**Fix.** That condition moved into `can_campaign`. A damaged replica sends pre-votes like a witness, and never requests votes.

**Rejected.** Raising the sender's term only after its peers have answered. The query of a damaged peer would still raise it.

**Tests.** `damaged_replica_follows_its_leader_after_it_was_cut_off` in the log's simulation, and the scenario `damaged-suspect-3` with its mutation.

**Cost.** The return of such a replica causes one election.
