# A Python call from `__del__` at the interpreter's exit hung

**Found by** a model that wrote none of the code, testing [the change to workers](python-fork-hangs-with-tls.md), which had caused it.

**How it showed.** A global object deleted a key in its finalizer. The request was never sent, and the process never exited.

**Cause.** The caller waited for a worker, and no other thread runs once the interpreter finalizes.

**Fix.** A task then runs on the caller's thread, with new connections and locks. The same applies if no thread can start, as in an
`atexit` handler under Python 3.12. Such a call retries, but cannot hedge.

**Test.** `test_call_at_the_exit_of_the_interpreter_returns` in clients/python/test_gateway_faults.py.

**Cost.** None.
