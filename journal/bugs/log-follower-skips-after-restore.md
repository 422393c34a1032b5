# Readers that followed the log across a restore skipped entries

Found by a model that wrote none of the code, testing backup and restore.

## Symptom and cause

After a restore from position 22 to 1, `metastore log --follow` and a Python reader skipped 20 new entries and printed consecutive positions
from two histories. Both clients learned `discarded` from `verify_history`, and dropped that information.

## Fix

A client that has read entries of the log fails every `read_log` after `discarded`, with `StoreError::LogDiscarded` or `LogDiscardedError`.
`log --follow` exits with 2. Other requests continue, as before. A counter that the reader must poll was rejected, since the default would
still skip entries. A reader that starts with a stored position and a new client has no watermark, and must call `verify_history` itself.

The first fix failed only one call. A model that reviewed it showed that a second follower on the same client then still skipped entries.

## Tests and cost

`clients_refuse_an_older_state_unless_an_operator_chose_it`, and the Python client's test of a rollback. A follower must handle one more error, and create a new client.
