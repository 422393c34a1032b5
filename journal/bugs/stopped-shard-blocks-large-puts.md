# Large transactions for a stopped shard delayed the large puts of a healthy one

Found by a model that wrote none of the code, testing [the queue of large commits](burst-of-large-puts-ends-unknown.md) before its release.

The transactions held the healthy shard's share until the probes knew, which took 6 s with 64 shards. Commits on one shard now have shares and reservations of their own.
A gateway with large commits also probes in each `probe_interval`, so other large transactions wait about 3 s whatever the number of shards. Releasing a share after a fixed time
would let a slow shard be flooded again.

`large_commits::large_transactions_for_a_stopped_shard_delay_no_put_and_hasten_the_probes` in the store's simulation failed before the fix. A shard can get twice `large_commit_bytes`.
