# The Python client spent a whole call on dead idle connections

**Found by** a model that wrote none of the code, testing the clients.

**How it showed.** After a load balancer had lost its state, a client with 32 idle connections timed out beside a healthy store.

**Cause.** Each attempt took another idle connection, and its timeout closed only that one.

**Fix.** The timeout of a reused connection closes the gateway's other idle ones. A slow shard thus also costs new connections.

**Test.** `test_timeout_of_an_idle_connection_closes_the_others`.
