# After a restore, `rollback` installed an earlier release

**Found by** a model, reading the code.

**How it showed.** A restore into a directory of 0.6.0 left that build in `bin.previous/`. `rollback` installed it, although it cannot read the restored data.

**Cause.** `rollback` compares releases only once a node has served.

**Fix.** The restore moves such a build to `replaced-TIME/bin`, beside its data. Refusing it in every restored cluster would also refuse the way back from a failed upgrade of one.

**Test.** `restore_without_a_topology_takes_free_ports_and_skips_an_earlier_release` in `restores.rs`.

**Cost.** None.
