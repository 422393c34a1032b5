# `expect_event` and `expect_response` missed the start and the setup

**Found by** a model that wrote none of the code, testing the checker.

**How it showed.** A property was `never reached`, although every execution emitted its event at the start of a node.

**Cause.** The setup kept the coverage and the events of its steps, and dropped their goals.

**Fix.** The initial state has the goals, and they count for every engine.

**Test.** `the_start_and_the_setup_reach_goals` in pavane-checker's tests/parity.

**Cost.** None.
