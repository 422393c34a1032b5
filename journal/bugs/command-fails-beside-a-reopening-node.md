# A command failed beside a node that was reopening

**How it showed.** In 1 of 15 concurrent first starts of 42 machines, `up --machine` failed on two of them with "runs, but did not
describe its build: Connection refused; nothing was changed".

**Cause.** A command asks every node for its status, and then one node of each build for its description. A node closes its listener to
reopen after a bootstrap grant. If every node that had answered did so between the two requests, the command gave up.
This was inferred from the code, and not observed on those machines.

**Fix.** A lost connection repeats both requests, up to three rounds in all. A timeout or a missing certificate does not.

**Test.** `node_that_closes_its_listener_after_its_status_fails_no_command`, which fails with that message without the fix.
