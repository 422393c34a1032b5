# The completion of a host call was confirmed before its result was stored

**Found by** a model that wrote none of the code, testing host calls with kills.

**How it showed.** After a confirmed result of 1 and a kill, the instance continued with the 2 of a later attempt.

**Cause.** `complete_host_call` wrote only a volatile field. The caller stored the result in a later step.

**Fix.** The request waits until the caller has taken the result, so its response follows that record. A suspended caller would block it for ever, so it is refused as `Unknown` after `host_call_timeout`.
`call_host` is unchanged, since its stored frames depend on its fingerprint.

**Cost.** A completion for a durable caller waits for one sync, and has one more step in the checker.

**Test.** `completion_is_confirmed_only_once_its_result_is_stored`.

**After a restart.** A call is unknown to its role until the resumed caller takes its first step, so a completion before that was confirmed and dropped. The node runs 4,096 steps at once, and with 5,000 callers
`completion_before_the_first_step_of_a_restarted_caller_is_its_result` failed. A completion of an unknown call now waits until the loaded frames have had their turn. A `yield` would not do, since it has the same limit.
