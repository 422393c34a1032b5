# `metastore bench` reports violations of a correct store after a run with more keys

**Open.** Found by a model that wrote none of the code, testing the clients. Its script is in `tests/known-bugs`.

- **Trigger:** a workload with `scan` and `delete`, run once with 64 keys in groups of 16 and again with `--key-count 50`. A smaller `group_size` with the same prefix does the same.
- **Expected:** exit code 0.
- **Got:** exit code 1, with `malformed_response` for correct scans.
- **Repeats:** 3 of 3. **Control** (without the first run): no violation, 2 of 2.
- **Cause:** the scan of the last group has the prefix of the whole group, so it returns keys of the earlier run. `Recorder::record_read`
  (crates/metastore-cli/src/bench/recorder.rs) takes a key outside the workload for a malformed response.
- **Proposed fix:** end the claim at the first foreign key, or let the preload delete the other keys of the scanned prefixes.
