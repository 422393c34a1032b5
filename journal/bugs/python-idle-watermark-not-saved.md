# The Python client did not save the watermark of its last calls

**Found by** a model that wrote none of the code, testing the clients.

**How it showed.** A service committed, stayed idle for 15 s, and ended by SIGTERM. After a rollback of the store, the next client noticed nothing.

**Cause.** A save within a second of the last one was skipped, and none was scheduled.

**Fix.** A worker saves the record a second later. The cost is one sleeping thread.

**Test.** `test_last_watermark_of_an_idle_client_is_saved`.
