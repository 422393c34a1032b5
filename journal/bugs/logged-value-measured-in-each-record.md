# A large `Logged` value was measured in each record

**Found by** a model that wrote none of the code, testing [the bound on pending changes](nested-table-leaks-memory.md), which had caused it.

A write of 34 KiB to a value of 3 million rows took 570 ms instead of 8.5 ms. The value was measured whenever the changes doubled, and they start
at zero in each record. It is now measured only once they exceed twice its last known length. The same write takes 14 ms on a loaded machine.

**Test.** `a_large_logged_value_is_not_measured_for_each_record` in `crates/pavane/tests/storage/record_sizes.rs`, which failed before the fix.
