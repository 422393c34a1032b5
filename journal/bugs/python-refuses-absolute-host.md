# The Python client refused the certificate of an absolute host name

**Found by** a model that wrote none of the code, testing the clients.

**How it showed.** With TLS and the host `store.example.test.`, each call timed out.

**Cause.** The certificate has the name without its final dot, and OpenSSL compares the dot.

**Fix.** The server name omits it. It has no cost.

**Test.** `test_server_name_of_an_absolute_host_has_no_final_dot`.
