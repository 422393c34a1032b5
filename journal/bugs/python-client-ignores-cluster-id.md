# The Python client used another cluster at the same addresses

**Found by** a model that wrote none of the code, testing the operator's commands.

**How it showed.** Without TLS, a second cluster took the addresses of a stopped one. Python clients of the first read and wrote it.

**Cause.** The typed client names its cluster in the handshake, and HTTP had no equivalent.

**Fix.** A node refuses a request whose `Pavane-Cluster-Id` header names another cluster, and `open_directory` sets it. The refusal is
`unavailable`, since the client's other addresses may be right. Requests without the header, such as those of `curl`, work as before.

**Test.** `test_gateways_of_another_cluster_are_not_used` in clients/python.

**Cost.** 53 bytes in each request.
