# A Python process with the pid of a dead ancestor read that ancestor's response

**Found by** a model that wrote none of the code, testing the clients.

**How it showed.** A launcher forked a supervisor and died during a call. A worker of the supervisor later got the launcher's pid, and its
`read_keys` returned the item of another key.

**Cause.** The client found its connections by `os.getpid()`, and dropped an ancestor's only in a process that made a call.

**Fix.** A process is identified by its pool of workers, which a hook discards in every child.

**Test.** `test_descendant_with_the_same_process_id_opens_its_own_connection` in clients/python/test_gateway_faults.py.

**Cost.** None.
