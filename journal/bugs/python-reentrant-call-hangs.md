# The Python client hung in a finalizer, after a fork, and on a signal during a fork

**Found by** a model that wrote none of the code, testing the clients.

| Trigger | Cause | Fix |
|---|---|---|
| The collector runs a finalizer that calls the client, on a worker that holds the lock | The call waited for another worker, which waited for that lock | A call that starts on a worker uses workers and state of its own. The watermark, which they share, is raised by a comparison and an assignment that nothing interrupts |
| A fork during the first call of another thread | The first name lookup imports `encodings.idna`, and the child inherited that import's lock | The module imports it. Every lookup runs inside the fork guard |
| A signal handler calls the client, or raises, inside the client's fork hooks | The hooks were Python code that held a lock | The guard has no lock, and built-in functions change its state. A call withdraws its thread's fork or operation while it waits |

The caller also waits only until a second after the deadline, so that no other defect, such as a hanging name lookup, blocks it.

**Wrong guess.** Blocking signals around the fork does not help: another thread then receives the signal, and Python still runs the handler on the main thread.

**A regression of this fix.** Another model starved every call with eight forking threads: their forks overlapped behind the hook of `logging`, so one was always in progress. A fork now first lets the waiting operations
enter (`test_overlapping_forks_do_not_starve_a_call`).

**Tests.** In `test_gateway_faults.py`: `test_call_of_a_finalizer_on_a_thread_that_holds_the_lock_returns`, `test_call_imports_no_module_whose_lock_a_child_could_inherit`, `test_call_and_exception_during_a_fork_block_no_call`
and `test_call_ends_at_its_timeout_while_a_name_lookup_hangs`. Each failed before. One older test made its concurrent call from a worker, and now makes it from a thread of its own.

**Cost.** A fork and the operations that wait for it poll every 0.5 ms. A hanging name lookup delays a fork by up to 30 s, now also without TLS.
