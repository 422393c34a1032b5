//! The policy against simulated gateways.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::ops::Range;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::*;

const GATEWAY_COUNT: usize = 8;
const SECOND_US: u64 = 1_000_000;
const FAULT_US: Range<u64> = 2 * SECOND_US..10 * SECOND_US;
const DURATION_SECONDS: usize = 24;
const TIMEOUT_US: u64 = 5 * SECOND_US;

#[derive(Clone, Copy)]
enum Behaviour {
    /// Answers this much later than a healthy gateway.
    Delay(u64),
    /// Pauses for this long in every 100 ms. From a second after that began, it reports so if the flag is set.
    Stall(u64, bool),
    Refuse,
    Disconnect,
    Ignore,
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Event {
    Arrival,
    /// With the timer lateness in milliseconds.
    Answer(usize, u32),
    Refusal(usize),
    Failure(usize),
    Decision,
}

/// Of the requests that arrived in one second.
#[derive(Clone, Default)]
struct Totals {
    request_count: usize,
    attempt_count: usize,
    first_gateway_counts: [usize; GATEWAY_COUNT],
    latencies_us: Vec<u64>,
}

struct Outcome {
    seconds: Vec<Totals>,
    move_count: u64,
}

impl Outcome {
    fn compute_p99_us(&self, seconds: Range<usize>) -> u64 {
        let totals = self.seconds[seconds].iter();
        let mut latencies: Vec<_> = totals
            .flat_map(|totals| totals.latencies_us.clone())
            .collect();
        latencies.sort_unstable();
        latencies[latencies.len() * 99 / 100]
    }

    /// Returns the sum of `get_count` for each request.
    fn compute_ratio(&self, seconds: Range<usize>, get_count: impl Fn(&Totals) -> usize) -> f64 {
        let totals = self.seconds[seconds].iter();
        totals.clone().map(get_count).sum::<usize>() as f64
            / totals.map(|totals| totals.request_count).sum::<usize>() as f64
    }

    fn compute_share(&self, seconds: Range<usize>, gateway: usize) -> f64 {
        self.compute_ratio(seconds, |totals| totals.first_gateway_counts[gateway])
    }

    fn has_all_answers(&self) -> bool {
        self.compute_ratio(0..DURATION_SECONDS, |totals| totals.latencies_us.len()) == 1.0
    }
}

/// A healthy gateway answers in 8 to 36 ms. During `FAULT_US`, `get_behaviour` gets the gateway, the
/// request id and the time of each attempt.
fn simulate_client(
    rate: u64,
    near_gateways: &[usize],
    mut get_behaviour: impl FnMut(usize, u64, u64) -> Behaviour,
) -> Outcome {
    let mut random = SmallRng::seed_from_u64(1);
    let mut balancer = Balancer::new(GATEWAY_COUNT, near_gateways, 2);
    let mut seconds = vec![Totals::default(); DURATION_SECONDS];
    let mut events = BinaryHeap::from([Reverse((0, 0, Event::Arrival))]);
    // Each request's attempts, and the time of its next decision.
    let mut requests = HashMap::<u64, (Attempts, u64)>::default();
    while let Some(Reverse((now_us, id, event))) = events.pop() {
        let totals = &mut seconds[(id / rate) as usize];
        let age_us = now_us - id * SECOND_US / rate;
        let (mut targets, mut decision_time_us) = (Vec::new(), None);
        match event {
            Event::Arrival => {
                if id + 1 < rate * DURATION_SECONDS as u64 {
                    events.push(Reverse((
                        (id + 1) * SECOND_US / rate,
                        id + 1,
                        Event::Arrival,
                    )));
                }
                let attempts = balancer.start_request(id as u32 % 640, Duplication::Cheap, now_us);
                totals.request_count += 1;
                totals.first_gateway_counts[attempts.get_gateway()] += 1;
                targets.push(attempts.get_gateway());
                targets.extend(balancer.start_probe(id, &attempts));
                requests.insert(id, (attempts, 0));
                decision_time_us = Some(now_us + balancer.get_hedge_delay_us());
            }
            Event::Answer(gateway, lateness_ms) => {
                balancer.record_lateness(gateway, lateness_ms, now_us);
                balancer.record_answer(id, gateway, now_us);
                if let Some((attempts, _)) = requests.remove(&id) {
                    balancer.finish_request(&attempts, gateway, now_us);
                    totals.latencies_us.push(age_us);
                }
            }
            Event::Refusal(gateway) | Event::Failure(gateway) => {
                match event {
                    Event::Refusal(_) => balancer.record_refusal(id, gateway, now_us),
                    _ => balancer.record_failure(gateway, now_us),
                }
                let request = requests.get_mut(&id);
                decision_time_us = request
                    .is_some_and(|(attempts, _)| attempts.mark_refused(gateway, now_us))
                    .then_some(now_us);
            }
            Event::Decision => {
                if let Some((attempts, time_us)) = requests.get_mut(&id)
                    && *time_us == now_us
                    && age_us < TIMEOUT_US
                {
                    decision_time_us = Some(match balancer.decide_attempt(attempts, now_us) {
                        Decision::Wait(time_us) => time_us,
                        Decision::Retry(gateway) | Decision::Hedge(gateway) => {
                            targets.push(gateway);
                            now_us + 1
                        }
                    });
                }
            }
        }
        if let Some(time_us) = decision_time_us {
            requests.get_mut(&id).unwrap().1 = time_us;
            events.push(Reverse((time_us, id, Event::Decision)));
        }
        for gateway in targets {
            totals.attempt_count += 1;
            let behaviour = if FAULT_US.contains(&now_us) {
                get_behaviour(gateway, id, now_us)
            } else {
                Behaviour::Delay(0)
            };
            let healthy_us = random.random_range(8_000..22_000) + u64::from(id % 4 == 0) * 14_000;
            let (delay_us, event) = match behaviour {
                Behaviour::Delay(delay_us) => (healthy_us + delay_us, Event::Answer(gateway, 0)),
                Behaviour::Stall(stall_us, is_reported) => {
                    let get_pause_us = |time_us: u64| stall_us.saturating_sub(time_us % 100_000);
                    let delay_us = get_pause_us(now_us) + healthy_us;
                    let is_reported = is_reported && now_us > FAULT_US.start + SECOND_US;
                    let event =
                        Event::Answer(gateway, (stall_us / 1000) as u32 * u32::from(is_reported));
                    (delay_us + get_pause_us(now_us + delay_us), event)
                }
                Behaviour::Refuse => (1_000, Event::Refusal(gateway)),
                Behaviour::Disconnect => (1_000, Event::Failure(gateway)),
                Behaviour::Ignore => continue,
            };
            events.push(Reverse((now_us + delay_us, id, event)));
        }
    }
    Outcome {
        seconds,
        move_count: balancer.move_count,
    }
}

/// The behaviour of one gateway, by request id.
type Fault = fn(u64) -> Behaviour;

const FAULTS: [(&str, Fault); 7] = [
    ("slow", |_| Behaviour::Delay(25_000)),
    ("very slow", |_| Behaviour::Delay(400_000)),
    ("slow tail", |id| {
        Behaviour::Delay(u64::from(mix_bits(!id).is_multiple_of(4)) * 200_000)
    }),
    ("refusing", |_| Behaviour::Refuse),
    ("dead", |_| Behaviour::Disconnect),
    ("silent", |_| Behaviour::Ignore),
    ("stalling", |_| Behaviour::Stall(20_000, true)),
];

fn simulate_faulty_gateway(rate: u64, near_gateways: &[usize], get_fault: Fault) -> Outcome {
    simulate_client(rate, near_gateways, |gateway, id, _| match gateway {
        0 => get_fault(id),
        _ => Behaviour::Delay(0),
    })
}

#[test]
fn traffic_leaves_a_faulty_gateway_evenly_and_returns() {
    for (name, get_fault) in FAULTS {
        for near_gateways in [&[][..], &[0]] {
            let outcome = simulate_faulty_gateway(5_000, near_gateways, get_fault);
            let (healthy_us, faulty_us) =
                (outcome.compute_p99_us(0..2), outcome.compute_p99_us(4..10));
            println!(
                "{name}, near {near_gateways:?}: p99 {healthy_us} us, then {faulty_us} us, share {}",
                outcome.compute_share(4..10, 0)
            );
            assert!(outcome.has_all_answers());
            assert!(faulty_us * 10 <= healthy_us * 11);
            assert!((1..GATEWAY_COUNT).all(|gateway| outcome.compute_share(4..10, gateway) < 0.2));
            assert!(outcome.compute_share(22..24, 0) > 0.99 * outcome.compute_share(0..2, 0));
        }
    }
}

#[test]
fn probes_alone_miss_short_stalls() {
    let outcome = simulate_faulty_gateway(5_000, &[0], |_| Behaviour::Stall(20_000, false));
    assert!(outcome.compute_p99_us(4..10) * 10 > outcome.compute_p99_us(0..2) * 13);
}

#[test]
fn stalls_of_most_gateways_move_no_traffic_for_long() {
    let outcome = simulate_client(5_000, &[], |gateway, _, _| match gateway {
        0..6 => Behaviour::Stall(20_000, true),
        _ => Behaviour::Delay(0),
    });
    assert!(outcome.has_all_answers());
    assert!(outcome.compute_share(8..10, 7) < 0.2);
}

#[test]
fn client_with_few_requests_leaves_and_returns_too() {
    for (name, get_fault) in [1, 3, 4, 5].map(|index| FAULTS[index]) {
        let outcome = simulate_faulty_gateway(10, &[0], get_fault);
        assert!(outcome.has_all_answers(), "{name}");
        let shares = [0..2, 4..10, 22..24].map(|seconds| outcome.compute_share(seconds, 0));
        assert_eq!(shares, [1.0, 0.0, 1.0], "{name}");
    }
}

#[test]
fn slowdown_of_all_gateways_moves_nothing_and_adds_few_requests() {
    fn stall_request(gateway: usize, now_us: u64) -> Behaviour {
        Behaviour::Delay((FAULT_US.start + 700_000 + gateway as u64 * 5_000).saturating_sub(now_us))
    }
    let slowdowns: [fn(usize, u64, u64) -> Behaviour; 4] = [
        |_, _, _| Behaviour::Delay(0),
        |_, _, _| Behaviour::Delay(300_000),
        |gateway, _, now_us| stall_request(gateway, now_us),
        // One of four shards fails over.
        |gateway, id, now_us| {
            stall_request(
                gateway,
                if mix_bits(!id).is_multiple_of(4) {
                    now_us
                } else {
                    u64::MAX
                },
            )
        },
    ];
    for (index, slowdown) in slowdowns.into_iter().enumerate() {
        for near_gateways in [&[][..], &[7]] {
            let outcome = simulate_client(5_000, near_gateways, slowdown);
            let attempts_per_request = outcome.compute_ratio(2..4, |totals| totals.attempt_count);
            println!(
                "slowdown {index}, near {near_gateways:?}: {attempts_per_request} attempts per request"
            );
            assert!(outcome.has_all_answers() && attempts_per_request < 1.05);
            assert_eq!(outcome.move_count, 0);
        }
    }
}

#[test]
fn three_times_the_capacity_causes_few_retries() {
    const RATE: u64 = 5_000;
    let service_us = 3 * GATEWAY_COUNT as u64 * SECOND_US / RATE;
    let mut idle_times_us = [0; GATEWAY_COUNT];
    let outcome = simulate_client(RATE, &[], |gateway, _, now_us| {
        let start_us = now_us.max(idle_times_us[gateway]);
        if start_us > now_us + 100_000 {
            return Behaviour::Refuse;
        }
        idle_times_us[gateway] = start_us + service_us;
        Behaviour::Delay(start_us - now_us)
    });
    // These requests time out before the overload ends.
    let attempts_per_request = outcome.compute_ratio(2..5, |totals| totals.attempt_count);
    println!("{attempts_per_request} attempts per request");
    assert!(attempts_per_request < 1.05);
    assert!(outcome.compute_ratio(2..5, |totals| totals.latencies_us.len()) > 0.33);
    assert_eq!(outcome.move_count, 0);
}

#[test]
fn backlog_of_refused_requests_takes_few_decisions() {
    const REQUEST_COUNT: usize = 100_000;
    let mut balancer = Balancer::new(1, &[], 0);
    let mut attempts = balancer.start_request(0, Duplication::Cheap, 0);
    attempts.mark_refused(0, 0);
    let mut times_us = BinaryHeap::from(vec![Reverse(MIN_BACKOFF_US); REQUEST_COUNT]);
    let mut decision_count = 0;
    while let Some(Reverse(now_us)) = times_us.pop().filter(|time| time.0 < 4 * SECOND_US) {
        decision_count += 1;
        balancer.record_refusal(0, 0, now_us);
        if let Decision::Wait(time_us) = balancer.decide_attempt(&mut { attempts }, now_us) {
            times_us.push(Reverse(time_us));
        }
    }
    assert!(decision_count < 3 * REQUEST_COUNT, "{decision_count}");
}

#[test]
fn harmful_request_is_not_duplicated_before_the_longest_hedge_delay() {
    let mut balancer = Balancer::new(2, &[0], 0);
    let mut attempts = balancer.start_request(0, Duplication::Harmful, 0);
    let end_us = MAX_HEDGE_DELAY_US;
    assert_eq!(
        balancer.decide_attempt(&mut attempts, end_us - 1),
        Decision::Wait(end_us)
    );
    assert_eq!(
        balancer.decide_attempt(&mut attempts, end_us),
        Decision::Hedge(1)
    );
}

#[test]
fn the_first_retry_after_a_failure_needs_no_whole_token_at_a_refusing_gateway() {
    let mut balancer = Balancer::new(2, &[], 0);
    let mut attempts = balancer.start_request(0, Duplication::Cheap, SECOND_US);
    balancer.tokens = 0.0;
    balancer.record_failure(0, SECOND_US + 1);
    balancer.record_refusal(1, 1, SECOND_US + 1);
    let decision = balancer.decide_attempt(&mut attempts, SECOND_US + 10_000);
    assert_eq!(decision, Decision::Retry(1));
}
