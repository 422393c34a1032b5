# The Python client multiplied its attempts while a shard was stopped

**Found by** a model that wrote none of the code, testing the clients.

**How it showed.** 64 threads that waited for a stopped shard made 3,704 attempts in 45 s, and had up to 638 open file descriptors.

**Cause.** A gateway holds such a request for up to 14 s, but an attempt times out after 5 s. Each timeout counted as a failure of the gateway, which
repeated every other call that waited there. Those attempts timed out in turn. The rule came from the Rust client, whose calls share one connection.

**Fix.** The failure of another connection repeats only a call's first attempt. A gateway that stays silent after another has answered for it still
loses all of its calls. A timeout at a gateway that has meanwhile answered another request counts as status 504.
A longer timeout was rejected: users can set it, and any other failure, such as a lack of descriptors, would multiply in the same way.

**Siblings.** The Rust client's attempts have no timeout of their own.

**Tests.** `test_failed_attempts_do_not_multiply_the_attempts_of_other_calls` in clients/python/test_metastore_client.py, and
`test_timeout_does_not_mark_a_gateway_that_answers_other_calls_as_down` in clients/python/test_gateway_faults.py.
The case above now makes 763 attempts, with up to 142 descriptors.

**Cost.** A repeated call at a gateway that then fails without closing its connection can wait for a hedge, or for its own timeout.
With 100 reading threads and two of three gateways paused, the slowest read took 0.1, 0.1 and 0.1 s before the fix, and 0.1, 0.1 and 0.3 s after it.
With 32 more threads at a stopped shard, it took 1.2, 2.6 and 3.5 s before, and 0.3, 0.8 and 1.2 s after. The machine had 32 cores, and was shared.
