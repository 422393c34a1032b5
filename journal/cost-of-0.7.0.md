# What the fixes after 0.6.0 cost on the commit path

Three fixes touch it: the sequencer encodes its ledger for each cut, each append names its group's admissions, and each sync writes a longer restart proof. They were measured together, not one by one.

7c595ee2 and f3965ed2 ran alternately, three times each, on one otherwise idle AMD EPYC virtual machine with 32 cores and one virtual disk. Each run offered 206,000 commits a second of the reference workload for 30 s:

```sh
bench/measure_cluster.py --brief --executables target/pavane/metastore/bin \
  --topology protocols/metastore/topologies/$layout.toml --rates 206000 --duration 30
```

| Layout | Commit | p50 in ms | p99 in ms | Cores that the host stole |
|---|---|---|---|---|
| `fleet-packed` | 7c595ee2 | 21.6, 16.1, 16.4 | 72.7, 32.2, 45.1 | 1.4, 0.1, 0.2 |
| | f3965ed2 | 23.3, 15.6, 16.5 | 62.3, 36.4, 42.7 | 0, 0, 0 |
| `fleet` | 7c595ee2 | 268.3, 38.6, 37.8 | 1,339, 163, 333 | 5.3, 0.5, 0.2 |
| | f3965ed2 | 35.7, 42.7, 44.8 | 69, 214, 215 | 0.2, 0.1, 0.3 |

No commit failed, every answer was verified, and none was wrong. Each median of the new code lies within the old one's range. Three runs cannot exclude a few milliseconds in the p50 of `fleet`, and its lower p99 is no evidence of a gain.
No run had a failover, so the further round of a shard's new leader is unmeasured.
