# A call timed out beside a healthy gateway

**Found by** a model that wrote none of the code, testing the clients.

**How it showed.** A call's gateway restarted while two others were dead or refused the call. Both clients alternated between those two for 30 s.

**Cause.** A gateway that is down ranked behind all others, and the first gateway behind those. The only way back required that exactly one gateway was up.

**Fix.** Every second repetition goes to a gateway that is down and that no call has tried for 250 ms, the one tried longest ago, and every fourth prefers the call's first gateway. If all are down, they take turns.
Sending every second repetition to such a gateway without that interval would halve the useful retries of a loaded client in each failover. An attempt there also no longer delays the next one by a hedge delay.

**Tests.** `clients/retry_cases.json` is one table for both balancers. Five of its nine cases failed before in Rust, and four in Python.

**Cost.** Up to four attempts a second and client at each gateway that is down, while calls are being repeated. In a failover beside such a gateway, a call can end one backoff (250 ms) later.
