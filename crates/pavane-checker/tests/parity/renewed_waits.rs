//! A loop keeps the names that wait for it from being abandoned, and a timer that it sets from expiring.

use pavane::checker::prelude::*;
use pavane::checker::violation::ViolationKind;
use pavane::prelude::*;

use crate::assert_incomplete;
use crate::support::{assert_fails, assert_passes};

const DELAY: Duration = Duration::from_millis(20);

/// How the periodic procedure sets the timer.
#[pavane::data(json)]
pub enum Renewal {
    Local,
    AfterRoundTrip,
    AfterManySteps,
    Short,
    Once,
    BeforeSleep,
    Shortened,
    Alternating,
    EveryTenthPeriod,
    Counting,
    Countdown,
    ByTimer,
}

choreography! {
    protocol Polling;

    role Front { expired_key: Option<u8>, timers: Timers<u8>, renewal: Option<Renewal>, is_odd: bool, period_count: u32 }
    role Back { is_ready: bool, is_ticking: bool, has_ticked: bool, is_monitored: bool }

    node front { Front }
    node back { Back }

    on request fetch(is_sleeping: bool) at front: Front {
        let back: Back = front.(context.get_single_member::<Back>());
        front.(is_sleeping) -> back.is_sleeping: bool;
        call poll(is_sleeping) at back;
        back.(()) -> front._: ();
    }

    on request fetch_through_relay() at front: Front {
        let relay: Front = front.(front);
        front.(()) -> relay._: ();
        let back: Back = relay.(context.get_single_member::<Back>());
        relay.(()) -> back._: ();
        while back.(!self.is_ready) { sleep back.(DELAY); }
        back.(()) -> relay._: ();
        relay.(()) -> front._: ();
    }

    on request fetch_by_key(is_remote: bool) at front: Front {
        let relay: Front = front.(front);
        front.(is_remote) -> relay.is_remote: bool;
        call run_job(is_remote) at relay key (0_u8);
        relay.(()) -> front._: ();
    }

    durable procedure run_job(is_remote: bool) at front: Front {
        while front.(!is_remote) { sleep front.(DELAY); }
        let back: Back = front.(context.get_single_member::<Back>());
        call poll(true) at back;
        back.(()) -> front._: ();
    }

    /// Its message is discarded, and the loop belongs to another instance.
    on request fetch_beside_loop(is_sleeping: bool) at back: Back {
        spawn poll(is_sleeping) at back;
        let front: Front = back.(context.get_single_member::<Front>());
        back.(()) -> front._: () when (self.expired_key.is_some());
        front.(()) -> back._: ();
    }

    procedure poll(is_sleeping: bool) at back: Back {
        while back.(!self.is_ready) {
            if back.(is_sleeping) {
                sleep back.(DELAY);
            } else {
                wait back.(self.is_ready) timeout (DELAY) else {}
            }
        }
    }

    on request await_timer(renewed_key: u8) at front: Front {
        front.{ self.timers.set(0, 100 * DELAY, context); }
        while front.(self.expired_key != Some(0)) {
            front.{ self.timers.set(renewed_key, 100 * DELAY, context); }
            sleep front.(DELAY);
        }
    }

    on request await_renewed_timer(renewal: Renewal) at front: Front {
        front.{
            if renewal == Renewal::ByTimer {
                self.timers.set(2, DELAY, context);
            }
            if renewal == Renewal::EveryTenthPeriod {
                self.timers.set(0, 100 * DELAY, context);
            }
            self.renewal = Some(renewal);
        }
        wait front.(self.expired_key.is_some());
    }

    on timer renew_timer at front: Front every (DELAY) when (self.renewal.is_some() && self.renewal != Some(Renewal::ByTimer)) {
        let mut step_count: u32 = front.(0);
        while front.(self.renewal == Some(Renewal::AfterManySteps) && step_count < 100) {
            front.{ step_count += 1; }
            yield front;
        }
        if front.(self.renewal == Some(Renewal::AfterRoundTrip)) {
            let back: Back = front.(context.get_single_member::<Back>());
            back.(()) -> front._: ();
        }
        front.{
            if self.renewal != Some(Renewal::EveryTenthPeriod) || self.period_count == 9 {
                self.timers.set(0, 100 * DELAY, context);
            }
            match self.renewal {
                Some(Renewal::EveryTenthPeriod) => self.period_count = (self.period_count + 1) % 10,
                Some(Renewal::Countdown) if self.period_count == 200 => self.renewal = None,
                Some(Renewal::Counting | Renewal::Countdown) => self.period_count += 1,
                Some(Renewal::Short) => self.timers.set(0, DELAY / 2, context),
                Some(Renewal::Once) => self.renewal = None,
                Some(Renewal::Alternating) => self.is_odd = !self.is_odd,
                _ => {}
            }
        }
        if front.(self.renewal == Some(Renewal::BeforeSleep)) { sleep front.(200 * DELAY); }
    }

    on timer shorten_timer at front: Front every (7 * DELAY) when (self.renewal == Some(Renewal::Shortened)) {
        front.{ self.timers.set(0, Duration::ZERO, context); }
    }

    on timer expire(key: u8) at front: Front from self.timers {
        front.{
            if key == 2 {
                self.timers.set(0, 100 * DELAY, context);
                self.timers.set(2, DELAY, context);
            } else {
                self.expired_key = Some(key);
            }
        }
    }

    on request fetch_after_ticks() at front: Front {
        let back: Back = front.(context.get_single_member::<Back>());
        back.{ self.is_ticking = true; }
        while back.(!self.is_ready) {
            wait back.(self.has_ticked);
            back.{ self.has_ticked = false; }
        }
        back.(()) -> front._: ();
    }

    on request await_silence(delay_count: u32) at back: Back {
        back.{ self.is_ticking = true; }
        while back.(self.is_ticking) {
            wait back.(self.has_ticked) timeout (delay_count * DELAY) else {
                back.{ self.is_ticking = false; }
            }
            back.{ self.has_ticked = false; }
        }
    }

    on request await_silence_in_calls() at back: Back {
        back.{ self.is_ticking = true; }
        while back.(self.is_ticking) { call await_tick() at back; }
    }

    procedure await_tick() at back: Back {
        wait back.(self.has_ticked) timeout (10_000 * DELAY) else { back.{ self.is_ticking = false; } }
        back.{ self.has_ticked = false; }
    }

    on request await_silence_in_instances() at back: Back {
        back.{ (self.is_ticking, self.is_monitored) = (true, true); }
        wait back.(!self.is_ticking);
    }

    on condition monitor_ticks at back: Back when (self.is_monitored && self.is_ticking) {
        call await_tick() at back;
    }

    on request poll_timer(timeout_count: u32) at front: Front {
        let mut count: u32 = front.(0);
        while front.(self.expired_key.is_none()) {
            front.{
                if count == 0 { self.timers.set(0, timeout_count * DELAY, context); }
                count = (count + 1) % 1_000;
            }
            sleep front.(DELAY);
        }
    }

    on timer tick at back: Back every (2 * DELAY) when (self.is_ticking) {
        back.{ self.has_ticked = true; }
    }
}

fn create_scenario(kind_name: &str, request: impl pavane::Call) -> Scenario {
    Scenario::new("polling")
        .add_nodes(nodes::front(), 1)
        .add_nodes(nodes::back(), 1)
        .add_request(kind_name, request)
        .limit_abandonments(0)
        .allow_waiting_frames("fetch")
        .allow_waiting_frames("fetch_through_relay")
        .allow_waiting_frames("poll")
}

#[test]
fn a_request_that_waits_for_an_endless_loop_is_never_answered() {
    let fetch = |is_sleeping| create_scenario("front", fetch::Request { is_sleeping });
    for (scenario, expected) in [
        (fetch(true), ViolationKind::Livelock),
        (fetch(true).require_progress(&[]), ViolationKind::Livelock),
        (fetch(false), ViolationKind::Deadlock),
        (
            create_scenario("front", fetch_through_relay::Request {}),
            ViolationKind::Livelock,
        ),
    ] {
        assert_fails(describe_system(), scenario, expected);
    }
}

#[test]
fn a_request_that_waits_for_an_endless_keyed_loop_is_never_answered() {
    for is_remote in [false, true] {
        let scenario = create_scenario("front", fetch_by_key::Request { is_remote })
            .allow_waiting_frames("fetch_by_key")
            .allow_waiting_frames("run_job");
        assert_fails(describe_system(), scenario, ViolationKind::Livelock);
    }
}

#[test]
fn an_unrelated_loop_prevents_no_abandonment() {
    for is_sleeping in [true, false] {
        assert_passes(
            describe_system(),
            create_scenario("back", fetch_beside_loop::Request { is_sleeping }),
        );
    }
}

#[test]
fn only_the_timer_that_a_loop_sets_never_expires() {
    let list_scenarios = |renewed_key| {
        let scenario = create_scenario("front", await_timer::Request { renewed_key });
        [scenario.clone().require_progress(&["expire"]), scenario]
    };
    for scenario in list_scenarios(0) {
        assert_fails(describe_system(), scenario, ViolationKind::Livelock);
    }
    for scenario in list_scenarios(1) {
        assert_passes(describe_system(), scenario);
    }
}

fn create_renewal_scenario(renewal: Renewal) -> Scenario {
    create_scenario("front", await_renewed_timer::Request { renewal })
}

#[test]
fn a_timer_that_a_periodic_procedure_sets_never_expires() {
    for renewal in [Renewal::Local, Renewal::AfterRoundTrip, Renewal::ByTimer] {
        assert_fails(
            describe_system(),
            create_renewal_scenario(renewal),
            ViolationKind::Deadlock,
        );
    }
}

#[test]
fn a_timer_that_is_renewed_too_rarely_expires() {
    for renewal in [
        Renewal::Short,
        Renewal::Once,
        Renewal::BeforeSleep,
        Renewal::Shortened,
        Renewal::Countdown,
    ] {
        assert_passes(describe_system(), create_renewal_scenario(renewal));
    }
}

#[test]
fn a_timer_that_is_renewed_beside_a_changing_field_never_expires() {
    for renewal in [Renewal::Alternating, Renewal::EveryTenthPeriod] {
        assert_fails(
            describe_system(),
            create_renewal_scenario(renewal),
            ViolationKind::Deadlock,
        );
    }
    assert_incomplete(
        describe_system(),
        create_renewal_scenario(Renewal::Counting),
        "never answered",
    );
}

#[test]
fn a_renewed_timer_never_expires_although_it_is_fair() {
    let scenario = create_renewal_scenario(Renewal::Local).require_progress(&["expire"]);
    assert_fails(
        describe_system(),
        scenario.require_progress(&["renew_timer"]),
        ViolationKind::Progress,
    );
    let scenario =
        create_renewal_scenario(Renewal::Short).require_progress(&["expire", "renew_timer"]);
    assert_passes(describe_system(), scenario);
}

#[test]
fn a_periodic_procedure_postpones_an_abandonment_and_a_longer_timeout() {
    let await_silence =
        |delay_count| create_scenario("back", await_silence::Request { delay_count });
    let fetch = create_scenario("front", fetch_after_ticks::Request {})
        .allow_waiting_frames("fetch_after_ticks");
    for scenario in [fetch, await_silence(3)] {
        assert_fails(describe_system(), scenario, ViolationKind::Deadlock);
    }
    assert_passes(describe_system(), await_silence(1));
}

#[test]
fn a_timer_whose_renewal_takes_many_steps_never_expires() {
    let (report, _) = crate::support::check_with(
        describe_system(),
        create_renewal_scenario(Renewal::AfterManySteps),
        |_| {},
    );
    assert_ne!(
        report.result,
        pavane::checker::run::Verdict::Passed,
        "{report}"
    );
}

#[test]
fn a_timeout_that_a_new_frame_restarts_never_expires() {
    for scenario in [
        create_scenario("back", await_silence_in_calls::Request {}),
        create_scenario("back", await_silence_in_instances::Request {}),
    ] {
        assert_fails(describe_system(), scenario, ViolationKind::Deadlock);
    }
}

#[test]
fn a_timer_that_a_loop_seldom_renews_never_expires() {
    let poll_timer =
        |timeout_count| create_scenario("front", poll_timer::Request { timeout_count });
    assert_fails(
        describe_system(),
        poll_timer(1_001),
        ViolationKind::Livelock,
    );
    assert_passes(describe_system(), poll_timer(999));
}
