# The manual's recipe for following the log failed on a trimmed log

**Found by** a model that wrote none of the code, testing the clients.

**How it showed.** Its first line got 410 on any store that had trimmed its log.

**Cause.** It asked for the bounds of the log at position 1.

**Fix.** It asks beyond the end, as `get_log_bounds` does.

**Test.** `test_log_recipe_starts_at_a_trimmed_log`.
