# Forgetting clients

## Problem

A shard kept about 100 bytes for every client id that it had seen, because without that record a
delayed duplicate would apply again. Every `metastore put` is a new client, so memory grew for ever.

With free client ids and request ids from 1, no exact solution exists. The retry of a forgotten
client's first request and a new client's first request differ only in the id, and telling them apart
for n ids takes at least n bits.

## Options

Compared on paper.

| Option | Against |
|---|---|
| Forget after a time, as Kafka's producer ids do | A late retry applies twice |
| Register a client first, as in RIFL | A commit before each client's first one, and no client without it |
| A creation time in the client id | A long-lived client that is idle on one shard needs a new identity |
| One floor for all request ids | The first eviction refuses every new client that counts from 1 |
| Floors by hash of the client id | Each eviction refuses the new counters of one bucket; 8 bytes a bucket |
| Timestamps as request ids with a floor, and a filter for counters (chosen) | Two classes |

A forgotten client raises the floor of its class to its highest request id, and a request that is not
recorded is refused at or below that floor. A new timestamp lies above it. Clocks only decide whether a new
request is refused, never whether an old one applies.

Clients that count from 1 are in existing programs, and are the natural use of the HTTP API. For them a
Bloom filter of forgotten ids narrows the refusal. It has no false negatives, so it is safe, and it is
allocated only when the first of them is forgotten. Its 32 MiB give a computed false-positive rate
of 0.007% after 10 million ids on one shard. Such a refusal names the remedy.

## Details

- The first design evicted the least recently used client. One client with a clock a year ahead, or
  with the id `u64::MAX`, would then raise the floor above everyone's timestamps. Evicting the lowest
  request ids needs no clock on the shard, and takes `idle_client_limit` such clients to do harm.
- A client that returns gets a new record, which knows nothing of its old requests. So the floors apply
  to clients with a record too.
- A client that has used one counter id belongs to the counters, whatever it sends later. Records of
  version 0.1.0 do not say, and count as counters.
- Selection reads all records, so it runs once in 32,768 new clients.

## Measured

`bench/peers --systems pavane --identity timestamp` (or `counter`) gives each put a new client id. One run
of each on one shard, on an 8-core AMD EPYC virtual machine. With eight clients the largest process has about 480 MiB,
most of it the retained log.

| Request ids | Largest process after 2 million ids | At the end | Refused new clients | Puts/s |
|---|---|---|---|---|
| Timestamps | 549 MiB | 563 MiB, after 10.3 million | 0 | 244,000 to 270,000 |
| Counters | 575 MiB | 588 MiB, after 9 million | 35 | 217,000 to 235,000 |
