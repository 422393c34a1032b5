# Later wide transactions starved a narrow write

Found by a model that wrote none of the code, checking recorded histories on 32 shards.

## Symptom and cause

An unconditional write on two shards ended as `unknown` while hundreds of later transactions with a condition on its key committed. Each shard makes
a transaction eight cuts older, so for 240 cuts every new wide one was older than the write. Its 40 attempts ended before that.

## Fix

A busy attempt does not count toward `busy_limit` until the gateway has seen the transaction's `start_cut`, after which no new transaction is older.
At most three times `busy_limit` attempts are excused, because the cuts may stop. Changing `start_cut` between attempts would break the order of a retry and its own attempt.

## Test and cost

`stalled_shards::later_wide_transactions_do_not_starve_a_narrow_write` in the store's simulation failed before the fix. A transaction on a key that
stays contended makes up to 160 attempts instead of 40.
