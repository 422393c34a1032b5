# The time of a start was always 0 in the checker

**Found by** a model that wrote none of the code, listing the inputs that a step can read.

**How it showed.** A lock server forgot its holder if its start was more than a second after the previous one. The scenario passed, and one restart of a real node granted the lock twice.

**Cause.** `Recovery::start_time_ms` is a clock, and had its default in every search.

**Fix.** Reading the recovery already makes a search run its variants. They now give each restart one of five intervals: a day, a second, 1 ms, none, or an hour back. The first five variants use
one interval for all starts, and later ones mix them. A failover that keeps its recovery keeps its time. A kind with `map_recoveries` has the times that its function sets.

Methods that record their read would have broken the code that reads the fields. Times in the main search would multiply its states.
A pass needs all 15 variants at any size, [unless the scenario accepts samples](sampled-variants-pass.md).
The intervals are samples, like the nonces with which the report lists them: code that needs another interval to fail is missed.

**Tests.** `parity/start_times.rs`.

**Cost.** None: the variants ran before.
