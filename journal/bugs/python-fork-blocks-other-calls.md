# A fork blocked every call of a Python client with TLS

**Found by** a model that wrote none of the code, testing the clients.

**How it showed.** With one of three gateways paused, starting a `multiprocessing.Pool` blocked the other threads' calls for 5 s, and a lease of 3 s expired.

**Cause.** A child must not inherit [a held lock of OpenSSL](python-fork-hangs-with-tls.md), so a fork waited for all running attempts and delayed new ones.
A probe of the paused gateway was always running.

**Fix.** TLS sockets are nonblocking. The guard covers each call into OpenSSL, and a thread waits for its socket outside it. Name lookups, which take
locks of the C library, have a guard of their own, so that a slow one delays only the fork and new connections.
Letting new attempts pass a waiting fork was rejected, since the probes overlap and the fork would starve.

**Siblings.** The balancer's lock is not held during I/O.

**Tests.** `test_fork_does_not_wait_for_a_silent_gateway` in clients/python/test_metastore_client.py. An earlier test required the wait for a silent gateway.
`test_fork_waits_for_a_call_into_openssl_in_the_background` replaces it.

**Cost.** A few more lock operations for each call. Reads per second with TLS, in three alternating runs on a shared machine with 32 cores and a load of about 75:

| Threads | Before | After |
|---|---|---|
| 1 | 849, 1,229, 1,324 | 1,235, 1,065, 996 |
| 64 | 927, 1,053, 938 | 959, 1,035, 820 |
