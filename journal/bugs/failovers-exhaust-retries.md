# The failovers after the loss of a machine used up a request's attempts

Found by a model that wrote none of the code, checking recorded histories.

## Symptom and cause

When a machine that led 8 of 24 shards was paused, scans and wide reads were refused after 0.45 s. Each new leader ends the running attempt at
once, and each unanswered attempt doubles the weight of the failures, so the fourth election ended the request. `verify_history` made one attempt.

## Fix

A query or a transaction pauses for 0.6 s before its third attempt and for 1.4 s before its fourth, so that each of those follows many elections.
The pause is taken from the attempt's timeout, and a silent shard still gets 14 s. `verify_history` has the same four attempts as other requests.

Counting such attempts linearly gives ten, and one machine of three leads 21 of 64 shards. Not counting them never ends in an election loop. Both would
also need to know why a timeout has expired, which a role cannot.

## Test and cost

`stalled_shards::many_failovers_in_a_row_do_not_use_up_the_attempts` in the store's simulation failed before the fix. A request that meets two
failovers takes 0.6 s longer.
