# Scans over a slow link collapsed, and delayed small requests by 14 s

**Found by** a model that wrote none of the code, testing overload and slow links.

**How it showed.** With links of 100 Mbit/s and 100 clients that scanned pages of 1 MiB, most scans ended as 503, and each put through that gateway took up to 16 s.

**Cause.** Only rates were limited. Pages filled the leader's queue for the gateway up to `max_queue_bytes`, small replies waited behind them, and the gateway discarded each late page and asked again.

**Fix.** `Context::is_congested` holds for a node with 1 MiB of unwritten output. A shard samples it with each interval of its reply limit, holds back pages and large values for such a gateway, and refuses them as `overloaded` after `wait_timeout`.
The test is for each gateway, so a slow or paused one does not limit the others. A limit at the gateway was rejected, since it does not know the size of a reply in advance.
The first version waited on the hint itself, which the checker refuses as nondeterminism.

**Tests.** `scans_that_exceed_a_link_leave_it_to_short_requests_as_root` in `crates/metastore-cli/tests/cluster/slow_machines.rs`. Before, a request timed out after 120 s.
The scenario `scan-on-congested-link` catches the mutation `pages-fill-congested-link`.

**Remains.** Replies are held until their round commits, so one interval of `reply_bytes_per_second`, 9.6 MiB by default, can enter an empty queue. Small requests wait for that much of the link:
in one run of the original load they took up to 2.5 s, 166 scans succeeded instead of about 50, and the others were refused as `overloaded`.
`a_burst_of_large_reads_leaves_a_slow_link_to_small_replies` in the simulation shows that burst, and is expected to fail.

**Cost.** Large reads through a congested gateway wait, and are refused after `wait_timeout`.
