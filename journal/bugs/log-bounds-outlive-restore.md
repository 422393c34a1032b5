# A reader that had only asked for the bounds of the log missed a restore

Suspected by a model that read [the fix for followers](log-follower-skips-after-restore.md).

A client counted as a reader only from its first page. One that got the end of the log, and read from there after a restore, skipped the new entries
below that position without an error. In both clients any `read_log` now counts. Asking for the bounds still succeeds after a restore, since that skips nothing.

`clients_refuse_an_older_state_unless_an_operator_chose_it` got a page before the fix, and the Python client's test of a rollback has the same case. Such a reader needs a new client after a restore.
