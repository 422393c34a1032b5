# A Python client with TLS could not be pickled or deep-copied

**Found by** a model that wrote none of the code, testing the clients.

**How it showed.** Passing the client to a `multiprocessing.Pool` raised `TypeError: cannot pickle 'SSLContext' object`.

**Cause.** `__getstate__` kept the context.

**Fix.** A client from `open_directory` keeps the path of its certificates, and loads them again when it is unpickled. A deep copy
works for any client. A context that the caller has built still cannot be pickled, since Python cannot export one.

**Test.** `test_copied_and_pickled_clients_keep_their_certificates` in clients/python.

**Cost.** None.
