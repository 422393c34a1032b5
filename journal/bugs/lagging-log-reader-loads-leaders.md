# A log reader that lags loads the groups' leaders

**Found by** the developers, who listed it as a known issue of 0.6.0. It is open.

**How it showed.** The reader fell over 15 s behind. The latency of commits then rose, and some requests were refused.

**Cause.** Only a leader serves the log. It loads a page that has left its memory from the disk, on its event loop, and the page counts toward the `reply_bytes_per_second` of all its readers.

**Test.** `a_lagging_log_reader_delays_no_read_of_another_client` in the store's `tests/archive.rs` is expected to fail: with a third of the default rate, a read of a large value takes 100 ms instead of 5.
It shows only the shared rate. The simulation has no processor or disk time, and with the default rate that read took 9 ms.
