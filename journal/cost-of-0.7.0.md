# What the fixes after 0.6.0 cost on the commit path

Four fixes touch it: the sequencer encodes its ledger for each cut, each append names its group's admissions, each sync writes a longer restart proof, and a shard stores each cut before its position is revealed, which takes a third round.

Each pair of commits ran alternately, three times each, on one otherwise idle AMD EPYC virtual machine with 32 cores and one virtual disk. Each run offered 206,000 commits a second of the reference workload for 30 s:

```sh
bench/measure_cluster.py --brief --executables target/pavane/metastore/bin \
  --topology protocols/metastore/topologies/$layout.toml --rates 206000 --duration 30
```

In every run no commit failed, every answer was verified, and none was wrong. No fault was injected, so the further rounds of a failover are unmeasured.

## With the fixes of conflicts and reads

A conflict also takes three rounds, and a read just after its key's write waits for a sync. Each run measured both layouts in turn.

| Layout | Commit | p50 in ms | p99 in ms | Cores that the host stole | p99 of a bare sync in ms |
|---|---|---|---|---|---|
| `fleet-packed` | 7c595ee2 | 16.5, 16.2, 16.8 | 74.6, 47.3, 52.9 | 0, 0, 0 | 7, 4, 4 |
| | 982ab9e0 | 24.3, 23.9, 27.3 | 47.8, 54.5, 54.9 | 0.4, 0.2, 1.3 | 5, 4, 5 |
| `fleet` | 7c595ee2 | 35.5, 54.9, 32.2 | 363.3, 294.7, 62.8 | 0.1, 0.6, 0 | 53, 40, 10 |
| | 982ab9e0 | 58.4, 54.5, 91.9 | 574.5, 108.9, 514.0 | 0.5, 0.1, 0.8 | 55, 13, 49 |

**The median p50 is 1.47 times that of 0.6.0 on `fleet-packed`, and 1.65 times on `fleet`,** where the disk was slow in four of six runs. These runs cannot tell the two fixes' cost from none. No run had an election.

## All four

| Layout | Commit | p50 in ms | p99 in ms | Cores that the host stole | p99 of a bare sync in ms |
|---|---|---|---|---|---|
| `fleet-packed` | 7c595ee2 | 16.0, 16.9, 17.5 | 71.9, 37.9, 41.1 | 0, 0.1, 0.3 | 5, 4, 4 |
| | 304ab303 | 24.3, 54.5, 23.3 | 55.9, 242.4, 49.4 | 0.2, 0, 0.1 | 5, 37, 4 |
| `fleet` | 7c595ee2 | 248.2, 36.6, 36.5 | 2,037, 76.0, 73.6 | 3.6, 0.1, 0.1 | 33, 13, 11 |
| | 304ab303 | 52.7, 66.2, 51.8 | 94.1, 380.9, 102.4 | 0, 0.5, 0 | 12, 19, 12 |

**The median p50 is 1.44 times that of 0.6.0 on both layouts,** about what three rounds in place of two predict. Both commits sustained the offered rate.
The third run of 304ab303 on `fleet` had one election, whose cause was not examined.

## The third round alone

On `fleet-packed`, 2f8588c4 against its parent. The lower rate followed the higher one on the same cluster.

| Commits a second | Commit | p50 in ms | p99 in ms |
|---|---|---|---|
| 206,000 | 815fb125 | 18.7, 16.2, 16.9 | 38.4, 33.2, 34.6 |
| | 2f8588c4 | 25.4, 23.2, 23.9 | 46.1, 48.7, 95.0 |
| 10,000 | 815fb125 | 13.1, 12.0, 11.6 | 24.2, 18.1, 21.0 |
| | 2f8588c4 | 14.7, 17.5, 14.2 | 27.3, 28.4, 22.4 |

It adds 7.0 ms to the median p50 at the higher rate, of the 7.4 ms above, and 2.7 ms at the lower one. The saturated throughput is unmeasured.

## The first three, without the third round

| Layout | Commit | p50 in ms | p99 in ms | Cores that the host stole |
|---|---|---|---|---|
| `fleet-packed` | 7c595ee2 | 21.6, 16.1, 16.4 | 72.7, 32.2, 45.1 | 1.4, 0.1, 0.2 |
| | f3965ed2 | 23.3, 15.6, 16.5 | 62.3, 36.4, 42.7 | 0, 0, 0 |
| `fleet` | 7c595ee2 | 268.3, 38.6, 37.8 | 1,339, 163, 333 | 5.3, 0.5, 0.2 |
| | f3965ed2 | 35.7, 42.7, 44.8 | 69, 214, 215 | 0.2, 0.1, 0.3 |

Each median of the new code lies within the old one's range. Three runs cannot exclude a few milliseconds in the p50 of `fleet`, and its lower p99 is no evidence of a gain.
