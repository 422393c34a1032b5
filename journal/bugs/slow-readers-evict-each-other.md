# Clients that read large responses slowly evicted each other

**Found by** a model that wrote none of the code, testing the clients.

**How it showed.** 40 clients each read 15 MiB from one gateway at 2 MB/s. None finished within 30 s.

**Cause.** A response was always queued, and the node then closed the least recently active client, even one that was reading. Its retry evicted the next.

**Fix.** A response of 64 KiB or more that does not fit is replaced by a refusal of kind `unknown`, since its request may have had an effect. Only clients that have read nothing for 3 s are closed to make room.
A write is tried before the close, since the first version closed readers of 300 kB/s, whose sockets the poller reported too rarely.
At the limit on incomplete requests, the uploads that have stalled end first, and then the newest.

**Test.** `new_responses_displace_no_client_that_reads` in `crates/pavane-runtime/tests/cluster/connections.rs`.

**Cost.** Clients that never read can delay the long responses of others by up to 4 s at a time.
