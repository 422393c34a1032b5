# `run_unreplicated` omitted every other role of its kind

**Found by** a model that wrote none of the code, testing the language.

**How it showed.** A role beside the log freed a lock at each start. The scenario passed, and a cluster granted the lock twice.

**Cause.** No declaration says which roles implement the log, so the checked node dropped all unreplicated ones.

**Fix.** The scenario is refused unless the omitted roles can only be a log: one protocol starts their procedures, those connect them, and none is
shared with a role that runs. The report names the omitted roles in its contracts.

Running the further roles was rejected. A cluster has one on each replica, whose restarts are independent of failovers, so a group of one
node would give another false pass. An attribute for the roles of a log would be a feature that every existing log must adopt.

**Siblings.** A procedure of the user's at a role of the log is refused by the same rule. A role that a log's own protocol connects to the log
counts as part of it, which the contract shows.

**Tests.** `crates/pavane-checker/tests/parity/local_roles.rs`.

**Cost.** Such a kind must be checked with its log.
