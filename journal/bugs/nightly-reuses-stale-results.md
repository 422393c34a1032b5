# The nightly script passed changed code with the results of the old code

**Found by** a model that wrote none of the code, testing the checker's tools.

**How it showed.** On a second night with the same `--results`, after an edit that added a bug, `bench/run_nightly.py` ran nothing and
exited with 0. So did `--pool` with an empty pool, and `--compare` although every scenario had a violation.

**Cause.** A stored report had only its job's name as its key. `--compare` returned before the failures were counted.

**Fix.** Each report holds a hash of the code and the flags, and any other report counts as missing. The script stops if the code changes
while a job runs. `--pool` removes what the pool lacks. `--compare` fails on any failure, and if it compared nothing.

The hash is that of the sources, or of the checker under `--executables`. A hash of the built checker would be simpler, but it contains
paths, so the partitions of several machines could not be pooled. Flags for resources are left out, since a search that ran out of
memory is repeated with more. The script now passes its own workspace to `pavane check`, so it builds the sources that it has hashed.

**Siblings.** Checkpoints and the results of `pavane mutants` have keys of their own, and their bugs have their own entries.

**Test.** bench/test_run_nightly.py.

**Cost.** Any edit of a library's source repeats the whole suite.
