# A topology could turn off the comparison of histories

Found by a model that wrote none of the code, testing parameters on a running cluster.

## Symptom and cause

With `trusts_disks = true` in a topology, two holders got the same fencing token across a `restore`. The parameter is meant for scenarios, in
which a restart stands for a failover, but nothing distinguished it from any other.

## Fix

A parameter of the type `ScenarioFlag` can be overridden only by a scenario. `init` refuses a topology that names one, and a node refuses such a
manifest. Ignoring the value outside the checker was rejected, because the operator would not learn of it. A list of names in the runtime would
not serve users' protocols.

## Test and cost

`requests::a_cluster_cannot_skip_the_comparison_of_histories` in the store's simulation. A cluster that has the parameter must remove it.
