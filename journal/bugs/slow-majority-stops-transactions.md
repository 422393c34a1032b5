# Transactions never committed if one shard voted more than 500 ms after another

Found by a model that wrote none of the code, checking recorded histories with slow disks and links.

## Symptoms and cause

With rounds of 0.6 s at one shard, or 4 MiB over a link of 50 Mbit/s, every attempt was aborted. The fast shard's timer depends only on its own
disk, so it expired before the other vote arrived, in each of 40 attempts. With such rounds at the sequencer, `fetch_snapshot` discarded each late answer.

## Fix

Once an attempt that every shard had prepared is refused, the later ones ask for four times `prepare_timeout`, the most that a slow disk
already got. A repeated or shared fetch waits three times `cut_timeout`. A longer first timeout would keep the keys of a lost
gateway locked for longer in every case.

## Test and cost

`stalled_shards::requests_succeed_while_the_rounds_of_one_group_exceed_the_first_timeout` in the store's simulation failed before the fix. A gateway that is lost
during such a retry locks its keys for 2 s. A larger difference between two votes needs a larger `prepare_timeout`.

The first version lengthened a gateway's next 1,024 fetches. An existing test showed that this delayed the first scans after an outage.
