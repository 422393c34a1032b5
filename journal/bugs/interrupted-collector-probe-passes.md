# A limit that ended the search for work of the collector gave a pass

**Found by** a model that wrote none of the code, testing the checker.

**How it showed.** A scenario with a violation after a sweep was `passed, complete` if `--time-limit` expired between the main search
and the end of the second one.

**Cause.** Only the second search's violation was read, so an incomplete one counted as a pass.

**Fix.** After any limit but its own limit of states, the scenario is searched with one sweep. That search decides it, or is incomplete
for the same reason. Optional variants, the other searches that a limit can end, print what they omit as bounds.

**Test.** `an_interrupted_search_for_work_of_the_collector_is_no_pass` in pavane-checker's tests/parity.

**Cost.** None.
