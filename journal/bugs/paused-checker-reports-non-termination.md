# A paused checker reported a violation of a correct protocol

**Found by** a model that wrote none of the code, testing the checker.

**How it showed.** After Ctrl-Z and `fg`, a step was reported as one that never returns. `pavane mutants` counted a surviving mutant as
caught in the same way.

**Cause.** The step timeout used a clock that advances while the process is stopped.

**Fix.** The supervisor polls every 20 ms, so it sees a pause as a late poll, and deducts all but 200 ms of it from the running calls.
Processor time would miss code that blocks. Running the call again would double the time to report a real loop, and two pauses would
defeat it.

**Test.** pavane-checker's tests/pause.rs.

**Cost.** None.
