# The random engine reported 629 executions of depth 14 for 5 million transitions

**Found by** a model that wrote a protocol from the manual.

**Cause.** A scenario with a failover has two searches, with and without the notices of leaders. The merged report added their transitions, but not their executions.
The first search also used the whole time limit, and the second reported its remainder as "the time limit of 0 s".

**Fix.** The executions are added. All searches of a scenario count the limit from one start, so each names the user's value. Under `--engine random` the first gets half of the time.

**Tests.** `parity/deposed_leaders.rs`.
