# A commit that was reported as refused applied later

**Found by** models that wrote none of the code, testing the clients and full groups.

**How it showed.** With two gateways and no fault, 8 of about 37,000 keys that the Python client had reported as refused (`full`, "no effect") existed. With one gateway paused, the refused
value later replaced an acknowledged one, in both clients. Behind nginx, a 502 for a commit that had applied raised `RequestRefusedError`.

**Cause.** A call has several attempts: probes, hedges and retries. `full` and `expired` depend on the store's state and are not recorded, so they cover only their own attempt.
Both clients returned the first one as the result of the call. The Python client also took every status that it did not know for a permanent refusal.

**Fix.** Such a refusal becomes the result only once every attempt has ended without an effect. While one is open, the call waits and starts no other. Once one has an unknown outcome, the call retries
until it has a result or times out. Any 5xx but 501 and 507 is retried, and a 503 counts as having no effect only with the gateway's own body.

Three further paths hid an effect:

- A commit succeeded, and the verification of its watermark was then refused. The attempt looked refused. My first fix missed a permanent status there in Python, which a tester saw by reading. Another showed that a proxy's own 403 after a 502 was still a refusal; now only a gateway's `invalid` covers all attempts.
- The Python client silently sent a request again when a reused connection broke. It now tests an idle connection before it sends, so that a closed one leaves no doubt, and counts a later failure as unknown.
- A slow transfer that the client had cancelled may have arrived whole.

A new error for "refused, but unknown" would answer sooner. It was rejected: programs already treat a timeout as an unknown outcome, and a retry can still learn the real one.

**Cost.** On a full group, a call with an attempt at a silent gateway lasts until its timeout.

**Tests.** `a_refusal_is_not_the_result_while_a_paused_gateway_has_the_commit`, and `test_refusal_*` and `test_commit_is_repeated_after_any_failure_of_a_proxy` in `test_gateway_faults.py`.
