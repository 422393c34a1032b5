# `up` failed if a running node took 5 s to describe itself

**Found by** a model, reading the code.

**How it showed.** `up` ended with `did not describe its build: timed out`, whatever its `--timeout`.

**Cause.** The comparison of builds needs a description of each running one, and the survey had only the timeout of one request.

**Fix.** `up`, `start`, `restart` and `move` repeat the survey until their `--timeout`, and `init` and `rollback` for 120 s. Other errors still end them at once.

**Test.** `start_waits_for_a_description_that_takes_over_5_seconds` in `builds.rs`.

**Cost.** Such a command fails later if the node never answers. `status` does not wait.
