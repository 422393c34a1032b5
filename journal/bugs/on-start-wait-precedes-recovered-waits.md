# A wait that `on start` began overtook the recovered waits

**Found by** a model that wrote none of the code, testing the order of waits.

**How it showed.** After one failover, a job that `on start` had spawned continued before an older one at the same `wait`. Version 0.4.0 kept the order.

**Cause.** `Host::start` evaluates the recovered conditions after the `on start` procedures, which may rebuild what they read. The recovered frames therefore got the later tickets.

**Fix.** Their tickets are reserved before `on start` runs. The conditions are still evaluated after it.

**Siblings.** Waits for a `Signal` were ordered in the same way, and one that `on start` had notified was queued first. A recovered wait whose condition held at the start
got no ticket, so it went last if an older one took the lock. These are fixed too.

**Tests.** `recovered_waits_precede_a_wait_of_on_start` in `crates/pavane/tests/language/wait_order.rs` failed before.

**Cost.** None.
