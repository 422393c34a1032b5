# `init` did not show the failure domains

**Found by** a model that wrote none of the code, testing separate machines.

**How it showed.** With `zome-a` for `zone-a`, two replicas of a group were in one zone, whose failure stopped the store.

**Cause.** Nothing printed the domains.

**Fix.** `init` and `up --topology` list each domain with its machines. A refusal by edit distance is not possible, since `zone-a` and `zone-b` differ as little.

**Test.** `init_lists_the_failure_domains` in `stale_manifests.rs`.

**Cost.** One more line of output, if the topology names a domain.
