# A transaction of 4 MiB never committed over a link of 50 Mbit/s

Found by a model that wrote none of the code, checking recorded histories. The shard with the small part asked for the abort before the large part
had reached the other shard, in every attempt. The cause, the fix and the test are those of [a slow majority](slow-majority-stops-transactions.md).
