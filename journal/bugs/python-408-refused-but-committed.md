# The Python client raised `RequestRefusedError` for a commit that took effect

**Found by** a model that wrote none of the code, testing the clients.

**How it showed.** A client process was paused for 12 s while it sent a commit of 1 MB over TLS. It then raised `RequestRefusedError`
with status 408, and the commit was in the store. A caller that sends the change again under new ids applies it twice.

**Cause.** The gateway ends a request that has a gap of 10 s with status 408, and labelled that `invalid`, which means "do not retry".
The client took the refusal of this one attempt for the result of the call, while its hedge committed.

**Fix.** The client retries after 408. The manual's table of statuses now tells every other HTTP client to do so. The body keeps the
kind `invalid`, which is true of that attempt and which released clients expect.

**Siblings.** Status 404 [depends on the node](former-gateway-port-refuses-committed.md). The other statuses of `invalid`
depend only on the request, so every attempt gets them. The typed client treats the
same timeout as a failed connection.

**Test.** `test_commit_is_repeated_with_its_ids_after_status_408` in clients/python/test_gateway_faults.py.

**Cost.** None.
