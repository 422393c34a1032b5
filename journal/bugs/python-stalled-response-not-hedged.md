# The Python client neither hedged nor kept its timeout once a response had begun

**Found by** a model that wrote none of the code, testing the clients. Another found the truncated head, reading Python's documentation.

**How it showed.** A link went silent after the first segment of a response. A call with a timeout of 2 s blocked for 5 s and failed,
although the other gateway was healthy. If the connection ended inside the head, the call raised `JSONDecodeError`.

**Cause.** Once input had arrived, the caller's thread read the rest itself, so nothing could start a hedge. `http.client` takes the end
of the stream for the end of the headers, which gave status 200 with an empty body.

**Fix.** [All attempts run on workers](python-fork-hangs-with-tls.md). A response without a length is a failed connection.

**Tests.** `test_stalled_response_is_hedged` and `test_commit_is_repeated_after_a_truncated_head` in clients/python/test_gateway_faults.py.

**Cost.** That of the workers.
