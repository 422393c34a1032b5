# `pavane check` did not report a failed or damaged checkpoint

**Found by** a model that wrote none of the code, on a full disk.

**How it showed.** The next run started from the first state, and neither run had said why.

**Cause.** The failure was a note in the report of one search. A scenario's report comes from one of its searches, so the notes of the other engine, of variants, of other setups and of the collector's probe were dropped. A pass prints no notes at all.

**Fix.** The checker collects those failures from every search, and prints them as warnings with any verdict.

**Test.** `a_terminated_search_resumes_with_each_engine_and_reports_a_damaged_checkpoint` in `crates/pavane-cli/tests/commands/checkpoints.rs`.

**Cost.** A checkpoint of an earlier build gives a warning too.
