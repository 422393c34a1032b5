# The Python client hung after a fork, an interrupt or a call in a signal handler

**Found by** a model that wrote none of the code, testing the clients.

**How it showed.** With TLS, about one forked child in 500 hung in its first call, and about one `KeyboardInterrupt` in 200 made every
later call time out. A call from a signal handler deadlocked about once in 15 signals.

**Cause.** Attempts ran on the caller's thread or on a new one. A thread that ends holds a lock of OpenSSL after it has left the guard
that delays forks. The caller's thread held the guard's lock, or the balancer's, when a signal arrived.

**Fix.** Every call and attempt runs on a worker thread that never ends. The caller only puts a task into a queue and waits on another,
and both operations are reentrant. An interrupted call starts no further attempt. Keeping the path on the caller's thread would have
needed a separate repair for each of its locks, and for [a stalled response](python-stalled-response-not-hedged.md).

**Tests.** `test_tls_runs_only_on_threads_that_get_no_signal_and_never_end` and `test_signal_handler_calls_the_client_during_a_call` in
clients/python/test_gateway_faults.py.

**Cost.** Each call passes through two more threads. A process keeps as many threads as it once needed at the same time.
