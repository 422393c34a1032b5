# A `cluster.json` with edited witnesses was accepted

**Found by** a model that wrote none of the code, testing separate machines.

**How it showed.** Without `is_witness`, the former witnesses served as full followers, although they had dropped their entries.

**Cause.** Neither the placement nor a node's directory had that field.

**Fix.** A placement carries a hash of the witnesses, so peers and commands refuse one that differs. A node's `placement` file has its own flag, and it does not start with another, unless its directory has never been current.

The first version stored the hash. A node that had once started with the edited file then refused the correct one.

**Test.** `manifest_with_edited_witnesses_starts_no_replica` in `stale_manifests.rs`, and `placement_does_not_change_a_witness`.

**Cost.** An optional field in that file. An edit on all machines before the first start of this release is not detected.
