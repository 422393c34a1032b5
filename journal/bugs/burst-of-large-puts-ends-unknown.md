# A burst of large puts ended as `unknown` on a healthy store

Found by a model that wrote none of the code, testing recorded histories. Another saw it for 4 of 60 concurrent transactions of 2 MB.

## Cause

The gateways sent 200 MB to one shard at once. It dropped all beyond `backlog_bytes`, and the same happened to each of the three waves of retries.

The first fix held a gateway's batches while 4 MiB were unanswered. Four gateways still exceeded the backlog, retries were not held, and the timeouts of a
transaction ran while its parts waited, each for another time.

## Options

| Option | Against |
|---|---|
| A random delay of the retries | It still spends their attempts |
| Answering a shed message | The megabytes are sent again and again, and small requests are shed meanwhile |
| A window for each attempt | A transaction needs its windows at one time, and a request that has waited too long is `unknown` |
| A queue before the first attempt (chosen) | A commit holds its bytes during the sequencer's round too |

## Fix

A commit with 8 KiB on one shard starts once it fits its gateway's share of `large_commit_bytes` at all such shards, and holds that until its outcome. Nothing of a
waiting commit has been sent, so after 14 s it is refused without an effect. The window of the smaller commits is divided among the gateways too.

One commit can exceed the share of one of ten gateways. Such a part reserves its bytes at the shard, which serves all gateways in the order of their arrival.
Reservations for every large commit would add a round to each.

A transaction with a stalled shard holds no share. Without the sequencer, only the shares are sent again, instead of 256 MiB in each `wait_timeout`.

## Tests and cost

Three tests of `large_commits` in the store's simulation failed before the fix, two with `unknown`. The scenarios `queued-puts` and `reserved-transactions` catch
`unbounded-large-commits`, `unbounded-reservations` and `large-commit-never-ends`.

A shard takes about 6 MiB of large commits in the time of one commit, and one gateway its share of that, or four commits. A reservation takes one more round for each such shard.
Until the probes find a stopped shard, the large transactions that wait for it [can delay](stopped-shard-blocks-large-puts.md) the large transactions of their other shards.
