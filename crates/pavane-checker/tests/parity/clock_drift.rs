//! The orders of timers on different nodes under `limit_clock_drift`.

use std::sync::Arc;

use pavane::checker::machine::Machine;
use pavane::checker::prelude::*;
use pavane::checker::run::Verdict;
use pavane::checker::search::SearchOptions;
use pavane::checker::system::SystemMachine;
use pavane::checker::testing::campaign::list_configurations;
use pavane::checker::testing::differential::{Behaviour, record_behaviour};
use pavane::checker::violation::ViolationKind;
use pavane::prelude::*;

use crate::assert_incomplete;
use crate::support::{assert_fails, assert_passes, check_with};

choreography! {
    protocol Leases;

    role Master {
        is_granted: bool,
        expiry: Timer,
        heartbeat: Timer,
        parameter has_heartbeat: bool = false,
        parameter master_ms: u64 = 60_000,
        parameter extension_ms: u64 = 0,
        parameter uses_timer: bool = false,
        parameter has_jitter: bool = false,
        parameter leaks_frame: bool = false,
    }
    role Holder[] {
        has_lease: bool,
        durable has_stored_lease: Cell<bool>,
        expiry: Timer,
        reminder: Timer,
        parameter holder_ms: u64 = 1_000,
        parameter stores_lease: bool = false,
        parameter swaps_timers: bool = false,
        parameter awaits_stop: bool = false,
    }

    node master { Master }
    node holder { Holder }

    /// The holder's timeout starts before the master's.
    on request hold() at holder: Holder limit (1) {
        within holder.(Duration::from_millis(self.holder_ms)) {
            let master: Master = holder.(context.get_single_member::<Master>());
            let is_free: bool = call grant_lease() at master;
            master.(is_free) -> holder.is_free: bool;
            holder.{ self.has_lease = is_free; }
            wait holder.(false);
        }
        holder.{ self.has_lease = false; }
    }

    /// The holder's time starts when the grant arrives, which can be after its expiry.
    on request hold_from_grant() at holder: Holder limit (1) {
        let master: Master = holder.(context.get_single_member::<Master>());
        let is_free: bool = call grant_lease() at master;
        master.(is_free) -> holder.is_free: bool;
        holder.{ self.has_lease = is_free; }
        sleep holder.(Duration::from_millis(self.holder_ms));
        holder.{ self.has_lease = false; }
    }

    /// Like `hold`, with a `Timer`.
    on request hold_with_timer() at holder: Holder when (!self.expiry.is_set()) limit (1) {
        holder.{
            self.expiry.set(Duration::from_millis(self.holder_ms), context);
            self.reminder.set(Duration::from_secs(3_600), context);
        }
        let master: Master = holder.(context.get_single_member::<Master>());
        let is_free: bool = call grant_lease() at master;
        master.(is_free) -> holder.is_free: bool;
        holder.{
            self.has_lease = is_free && self.expiry.is_set();
            self.has_stored_lease.set(self.has_lease && self.stores_lease);
            if self.swaps_timers {
                std::mem::swap(&mut self.expiry, &mut self.reminder);
            }
        }
    }

    on timer send_heartbeat at master: Master from self.heartbeat {
        master.{ self.heartbeat.set(Duration::from_millis(100), context); }
    }

    on start resume_lease at holder: Holder {
        holder.{
            self.has_lease = *self.has_stored_lease;
            if self.has_lease {
                self.expiry.set(Duration::from_millis(self.holder_ms), context);
            }
        }
    }

    on timer drop_lease at holder: Holder from self.expiry when (!self.awaits_stop || context.is_stopping()) {
        holder.{
            self.has_lease = false;
            self.has_stored_lease.set(false);
        }
    }

    /// Ends the lease if one holder has been silent for `extension_ms`.
    on request revoke() at master: Master when (self.is_granted) {
        let holders: [Holder] = master.(context.list_members::<Holder>());
        holders.((!self.has_lease).then_some(()))? -> master.replies: ()
            until all or timeout (Duration::from_millis(self.extension_ms));
        master.{ self.is_granted &= replies.len() != 1; }
    }

    procedure grant_lease() -> bool at master: Master {
        if master.(std::mem::replace(&mut self.is_granted, true)) { return master.(false); }
        master.{
            if self.has_heartbeat {
                self.heartbeat.set(Duration::from_millis(100), context);
            }
        }
        if master.(self.uses_timer) { master.{ self.arm_expiry(context); } } else { spawn await_expiry() at master; }
        return master.(true);
    }

    procedure await_expiry() at master: Master {
        sleep master.(self.draw_expiry(context));
        sleep master.(Duration::from_millis(self.extension_ms));
        master.{ self.is_granted = false; }
        wait master.(!self.leaks_frame);
    }

    on timer expire_lease at master: Master from self.expiry {
        master.{ self.is_granted = false; }
    }
}

impl Master {
    fn draw_expiry(&self, context: &Context) -> Duration {
        let duration = Duration::from_millis(self.master_ms);
        match self.has_jitter {
            true => context.draw_duration(duration, duration * 2),
            false => duration,
        }
    }

    fn arm_expiry(&mut self, context: &mut Context) {
        match self.has_jitter {
            true => {
                [self.expiry] =
                    Timer::create_timers(self, context, |role, context| [role.draw_expiry(context)])
            }
            false => self.expiry.set(self.draw_expiry(context), context),
        }
    }
}

fn create_untimed_scenario<C: pavane::Call>(create_request: impl Fn() -> C) -> Scenario {
    Scenario::new("lease")
        .add_nodes(nodes::master(), 1)
        .add_nodes(nodes::holder(), 2)
        .add_request("holder", create_request())
        .add_request("holder", create_request())
        .limit_timeouts(2)
        .limit_starts("expire_lease", 2)
        .limit_starts("drop_lease", 2)
        .limit_abandonments(0)
        .add_pair_invariant(
            "one holder",
            |node| node.get_role::<Holder>().map(|holder| holder.has_lease),
            |left: &bool, right: &bool| !(*left && *right),
        )
}

fn create_scenario(holder_ms: u64, master_ms: u64) -> Scenario {
    create_untimed_scenario(|| hold::Request {})
        .set_parameter("holder_ms", holder_ms)
        .set_parameter("master_ms", master_ms)
        .limit_clock_drift(0.25, Duration::from_millis(100))
}

#[track_caller]
fn assert_has_two_holders(scenario: Scenario) {
    assert_fails(describe_system(), scenario, ViolationKind::Invariant);
}

#[test]
fn a_short_lease_within_a_long_one_passes_only_with_a_drift_limit() {
    assert_passes(describe_system(), create_scenario(1_000, 60_000));
    assert_has_two_holders(create_scenario(60_000, 1_000));
    assert_has_two_holders(create_untimed_scenario(|| hold::Request {}));
}

/// The holder expires within 750 / 0.75 + 100 ms, and the master after `master_ms` / 1.25.
#[test]
fn the_verdict_changes_at_the_computed_margin() {
    for (uses_timer, extension_ms) in [(false, 0), (false, 700), (true, 0)] {
        let create_with_total = |total_ms: u64| {
            create_scenario(750, total_ms - extension_ms)
                .set_parameter("uses_timer", uses_timer)
                .set_parameter("extension_ms", extension_ms)
        };
        assert_passes(describe_system(), create_with_total(1_376));
        assert_passes(
            describe_system(),
            create_with_total(1_376).set_engine(Engine::Oracle),
        );
        for engine in [Engine::Stateful, Engine::Oracle, Engine::Random] {
            assert_has_two_holders(create_with_total(1_375).set_engine(engine));
        }
    }
}

#[test]
fn messages_still_take_any_time() {
    assert_has_two_holders(
        create_untimed_scenario(|| hold_from_grant::Request {})
            .limit_clock_drift(0.0, Duration::ZERO),
    );
}

#[test]
fn a_drawn_duration_or_a_budget_of_zero_orders_no_timer() {
    assert_has_two_holders(create_scenario(1_000, 60_000).limit_timeouts(0));
    for uses_timer in [false, true] {
        let scenario = create_scenario(1_000, 60_000).set_parameter("has_jitter", true);
        assert_has_two_holders(scenario.set_parameter("uses_timer", uses_timer));
    }
}

fn create_timer_scenario() -> Scenario {
    create_untimed_scenario(|| hold_with_timer::Request {})
        .limit_clock_drift(0.25, Duration::from_millis(100))
}

#[test]
fn a_node_can_be_down_for_longer_than_any_timer() {
    let scenario = create_timer_scenario().allow_restarts("holder", 1, &[Disk::Intact]);
    assert_passes(describe_system(), scenario.clone().allow_deadlock());
    assert_has_two_holders(
        scenario
            .set_parameter("stores_lease", true)
            .allow_deadlock(),
    );
}

#[test]
fn a_timer_that_is_replaced_or_delayed_by_a_hint_orders_no_other() {
    assert_passes(describe_system(), create_timer_scenario());
    for name in ["swaps_timers", "awaits_stop"] {
        assert_has_two_holders(create_timer_scenario().set_parameter(name, true));
    }
}

#[test]
fn the_default_engines_decide_progress_under_a_drift_limit() {
    let (report, text) = check_with(
        describe_system(),
        create_scenario(1_000, 60_000).require_progress(&[]),
        |arguments| arguments.switch_after = Some(0),
    );
    assert_eq!(report.result, Verdict::Passed, "{report}{text}");
    assert!(report.contracts[0].contains("1 ± 0.25"), "{report}");
}

#[test]
fn an_invalid_rate_error_is_refused() {
    for rate_error in [-0.1, 0.6, f64::NAN] {
        let scenario = create_untimed_scenario(|| hold::Request {})
            .limit_clock_drift(rate_error, Duration::ZERO);
        let error = SystemMachine::new(&describe_system(), &scenario, &[])
            .err()
            .unwrap();
        assert!(error.contains("expected 0 to 0.5"), "{error}");
    }
}

#[test]
fn a_timer_whose_budget_is_spent_does_not_stop_the_time() {
    let add_heartbeat = |scenario: Scenario| {
        scenario
            .set_parameter("has_heartbeat", true)
            .limit_starts("send_heartbeat", 2)
            .allow_deadlock()
    };
    assert_passes(
        describe_system(),
        add_heartbeat(create_scenario(1_000, 60_000)),
    );
    assert_has_two_holders(add_heartbeat(create_scenario(600_000, 60_000)));
}

#[test]
fn a_leak_after_a_sleep_is_found() {
    let scenario = create_scenario(1_000, 60_000)
        .limit_timeouts(1)
        .set_parameter("leaks_frame", true);
    assert_fails(describe_system(), scenario, ViolationKind::LeakedFrame);
}

#[test]
fn engines_without_a_clock_do_not_pass() {
    for engine in [Engine::Dpor, Engine::Decoupled] {
        assert_incomplete(
            describe_system(),
            create_scenario(1_000, 60_000).set_engine(engine),
            "limit_clock_drift",
        );
    }
}

fn summarize_behaviour(behaviour: &Behaviour) -> String {
    let counts = [
        behaviour.node_states.len(),
        behaviour.quiescent_states.len(),
    ];
    format!(
        "{:?} with {counts:?} node states and quiescent states",
        behaviour.violations
    )
}

/// Compares the violations, the node states and the quiescent states, each with its zone.
/// `PAVANE_DRIFT_SEEDS` raises the number of seeds.
#[test]
fn each_reduction_agrees_with_the_oracle_on_random_durations() {
    let seed_count = std::env::var("PAVANE_DRIFT_SEEDS").map_or(12, |text| text.parse().unwrap());
    let mut configurations = list_configurations();
    configurations.retain(|configuration| {
        configuration.name.starts_with("stateful")
            && configuration.options.cache_bytes > 1
            && !configuration.options.reductions.symmetry
    });
    let mut violation_count = 0;
    for seed in 0..seed_count {
        let draw_number =
            |index: u8, limit: u64| xxhash_rust::xxh3::xxh3_64_with_seed(&[index], seed) % limit;
        let scenario = match draw_number(4, 2) {
            0 => create_untimed_scenario(|| hold::Request {}),
            _ => create_untimed_scenario(|| hold_with_timer::Request {}),
        };
        let scenario = match seed % 3 {
            0 => scenario.add_request("master", revoke::Request {}),
            1 => scenario.allow_restarts("holder", 1, &[Disk::Intact]),
            _ => scenario.allow_restarts("master", 1, &[Disk::Intact]),
        };
        let scenario = scenario
            .set_parameter("holder_ms", draw_number(0, 2_000))
            .set_parameter("master_ms", draw_number(1, 3_000))
            .set_parameter("extension_ms", draw_number(2, 3_000))
            .set_parameter("uses_timer", draw_number(3, 2) == 0)
            .set_parameter("has_heartbeat", seed % 4 == 3)
            .limit_starts("send_heartbeat", 1)
            .set_parameter("stores_lease", draw_number(5, 2) == 0)
            .limit_clock_drift(
                draw_number(6, 20) as f64 / 100.0,
                Duration::from_millis(draw_number(7, 100)),
            )
            .allow_deadlock();
        let machine: Arc<dyn Machine> =
            Arc::new(SystemMachine::new(&describe_system(), &scenario, &[]).unwrap());
        let (expected, _) = record_behaviour(
            machine.clone(),
            &pavane::checker::oracle::explore,
            &SearchOptions::default(),
        )
        .unwrap();
        violation_count += u64::from(expected.violates_invariant);
        for configuration in &configurations {
            let (mut actual, exploration) = record_behaviour(
                machine.clone(),
                &configuration.explore,
                &configuration.options,
            )
            .unwrap();
            // Deferral omits the states in which another frame steps while the gather stores a reply.
            if seed % 3 == 0 && actual.node_states.is_subset(&expected.node_states) {
                actual.node_states.clone_from(&expected.node_states);
            }
            assert!(
                actual.agrees_with(&expected, &exploration),
                "seed {seed}: {}: {}, expected {}",
                configuration.name,
                summarize_behaviour(&actual),
                summarize_behaviour(&expected)
            );
        }
    }
    assert!(
        (2..seed_count - 1).contains(&violation_count),
        "{violation_count} violations"
    );
}
