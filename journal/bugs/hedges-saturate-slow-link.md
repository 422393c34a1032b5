# On a slow link, a client's hedges kept a page from arriving

**Found by** a model that wrote none of the code, testing the clients.

**How it showed.** A page of 4 MB needs 10 s at 400 KB/s. `metastore log` timed out after 30 s, having sent the request 15 times. The Python client took 108 s for 3 MB.

**Cause.** Hedges ignored whether a response was arriving, and a connection counted as silent until a whole response had arrived. All attempts shared the link.

**Fix.** Both clients record the progress of large transfers in both directions. While one progresses, a call has at most two attempts; if both last 3 s, only the leading one continues. No hedge at all was rejected, since one slow gateway would then set the latency. Two siblings are fixed with it: the Python attempt timeout covered the whole send of a large commit, and `with_timeout(Duration::MAX)` overflowed.

A model that wrote none of the code found three faults in the first version of the fix:

| Fault | Correction |
|---|---|
| Two slow gateways kept a call from six fast ones | Each other gateway gets one hedge |
| Python cancelled an attempt that had been sent and awaited its answer | A finished upload is no transfer, and a cancelled attempt's answer counts |
| The socket's buffer hid the progress of an upload | `TCP_NOTSENT_LOWAT` |

**Tests.** `hedges_leave_a_slow_link_to_the_response_that_is_arriving` in `crates/metastore-cli/tests/cluster/slow_links.rs` and in `clients/python/test_gateway_faults.py`. Uploads have no test.

**Cost.** About 1.5 s of a slow link go to each other gateway. `Client::get_transfer` is new.
