# `up` could not restore the `cluster.json` of a machine with only gateways

**Found by** a model that wrote none of the code, testing separate machines.

**How it showed.** `up` and `down` failed with `the file is missing, but nodes/ holds data`.

**Cause.** Only durable nodes stored a copy.

**Fix.** The first node of each machine stores one too. A copy for every node would cost a cluster with 1,000 storage nodes as many copies of a large file.

**Test.** `lost_manifest_of_a_machine_with_only_a_gateway_is_restored` in `stale_manifests.rs`.

**Cost.** One file for each such machine.
