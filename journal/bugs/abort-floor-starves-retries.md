# Expiring transactions abort each other's retries

**Open.** **Found by** a model that wrote none of the code, testing the store with slow disks.

**How it showed.** While one group's rounds took over 500 ms, 0 to 3 of 60 transactions on disjoint keys committed in 15 s, against 56 of 60 puts.

**Cause.** Each first attempt that expires raises the abort floor, which also aborts all older retries, so their longer timeout never applies. That timeout itself lets a dead gateway block a key for 2 s, so both need one fix.

**Test.** `tests/open-bugs/histories/abort-floor-starves-retries`.
