# Without the sequencer, puts grew every replica's memory without a bound

Found by a model that wrote none of the code, testing outages under sustained load.

Each replica reached 2.5 GiB in 80 s. A commit on one shard was always appended, and only a slice trims the log. A gateway's shares did not bound that,
because the entry stays after its request has ended as `unknown`.

Beyond `unordered_bytes_limit`, a commit now waits in the same queue as a part beyond `prepared_weight_limit`. A new leader sums the sizes while it reads those entries anyway.
Expiries are exempt, and their number is bounded by the leases. Refusing commits at the gateways would not help a shard that alone gets no slices.

`sequencer_outage::a_shard_holds_a_bounded_number_of_bytes_without_positions` in the store's simulation failed before the fix. The scenario `full-of-unordered-entries` catches
`unbounded-unordered-entries`. Each put adds four bytes to a queue.
