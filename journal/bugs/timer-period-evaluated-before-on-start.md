# A timer's first period was evaluated before `on start`

**Found by** a model that wrote none of the code, testing users' protocols.

**How it showed.** A timer whose period of an hour was set by a later-declared `on start` fired at once at each start.

**Cause.** One loop ran the `on start` procedures and evaluated the periods, in the order of their declarations.

**Fix.** The periods are evaluated after all of those procedures. Conditions and intervals already were.

**Tests.** `the_first_period_of_a_timer_is_evaluated_after_on_start` in `crates/pavane/tests/language/scheduling.rs`.

**Cost.** None.
