# Many concurrent commits of 10,000 keys deposed a shard's leader

Found by a model that wrote none of the code, testing [the bounded steps](sequencer-outage-livelocks-shards.md) on a running cluster.

## Symptom and cause

200 clients that each sent one commit of 10,000 small writes caused repeated elections without any fault. The node limits a turn's messages to
16 MiB, which is 80 such commits, and the leader prepared or applied all of them in that turn.

## Fix

An attempt with a weight of 256 or more waits once others have taken `step_weight_limit` in the turn. The check is repeated after each wait for a
lock, so heavy commits that one release wakes are spread too. Light attempts are not counted: a burst of them would leave its batches, and each would
be sent again by itself.

## Test and cost

`bounded_steps::a_turn_takes_few_commits_with_many_keys` in the store's simulation. A heavy commit on one shard that must wait is sent to the shard a second time.
