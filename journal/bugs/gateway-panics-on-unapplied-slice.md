# `read_log` crashed a gateway if a slice arrived while the archive loaded

Found by a model that wrote none of the code, testing the log on disk with slow reads.

## Symptom and cause

A gateway exited with `no shard returned position 111`. A shard counts the slices in its inbox as reached, but reads the log only from those that
it has applied. It applied them when the query began, and a slice that arrived during the later wait for the disk was missing from a page that
claimed to be complete.

## Fix

The shard answers a log read only if its applied count reaches the query's cut; otherwise the gateway repeats it. Applying the slices in that step
no longer suffices, because [a step may leave some](sequencer-outage-livelocks-shards.md). Reads and scans use no runs, and already wait for the
applied transactions.

## Test and cost

`bounded_steps::a_page_of_the_log_has_the_entries_of_slices_that_were_not_yet_applied` in the store's simulation covers the slices that a step leaves.
It passes on 0.4.0, which has no such steps. `a_page_has_the_entry_of_a_slice_that_arrives_while_the_archive_loads` in archive.rs has the original trigger, and panics there. Both fail with the fix undone.
Such a read takes another attempt.
