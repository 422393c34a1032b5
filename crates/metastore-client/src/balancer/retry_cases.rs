//! Runs the balancer on the cases that clients/python/test_retry_cases.py runs too.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use serde::Deserialize;

use super::{Balancer, Decision, Duplication};

const START_US: u64 = 100_000_000;
const TIMEOUT_US: u64 = 30_000_000;

#[derive(Clone, Copy, Deserialize, PartialEq, Eq, PartialOrd, Ord)]
#[serde(rename_all = "lowercase")]
enum Behaviour {
    Answer,
    Refuse,
    Disconnect,
    Drop,
}

#[derive(Deserialize)]
struct Case {
    name: String,
    /// The behaviours of each gateway, each with the seconds after which it begins.
    gateways: Vec<Vec<(f64, Behaviour)>>,
    max_seconds: f64,
    max_attempt_count: usize,
}

/// Returns the duration in seconds of a call that starts at the first gateway, and its count of attempts.
fn simulate_call(case: &Case, seed: u64) -> (f64, usize) {
    let get_seconds = |now_us: u64| (now_us - START_US) as f64 / 1e6;
    let (mut balancer, mut now_us) = (Balancer::new(case.gateways.len(), &[0], seed), START_US);
    let mut attempts = balancer.start_request(0, Duplication::Cheap, now_us);
    let (mut target, mut attempt_count, mut results) = (Some(0), 0, BinaryHeap::new());
    while now_us < START_US + TIMEOUT_US {
        if let Some(gateway) = target.take() {
            let mut timeline = case.gateways[gateway].iter();
            let &(_, behaviour) = (timeline.rfind(|entry| entry.0 <= get_seconds(now_us))).unwrap();
            let delay_us = match behaviour {
                Behaviour::Answer => 10_000,
                Behaviour::Refuse | Behaviour::Disconnect => 1_000,
                Behaviour::Drop => 5_000_000,
            };
            results.push(Reverse((now_us + delay_us, gateway, behaviour)));
            attempt_count += 1;
        }
        match balancer.decide_attempt(&mut attempts, now_us) {
            Decision::Retry(gateway) | Decision::Hedge(gateway) => target = Some(gateway),
            Decision::Wait(time_us) if results.peek().is_none_or(|next| next.0.0 > time_us) => {
                now_us = time_us;
            }
            Decision::Wait(_) => {
                let Reverse((time_us, gateway, behaviour)) = results.pop().unwrap();
                now_us = time_us;
                match behaviour {
                    Behaviour::Answer => break,
                    Behaviour::Refuse => balancer.record_refusal(0, gateway, now_us),
                    _ => balancer.record_failure(gateway, now_us),
                }
                attempts.mark_refused(gateway, now_us);
            }
        }
    }
    (get_seconds(now_us), attempt_count)
}

#[test]
fn each_case_ends_within_its_limits() {
    let path = concat!(
        env!("CARGO_MANIFEST_DIR"),
        "/../../clients/retry_cases.json"
    );
    let cases: Vec<Case> = serde_json::from_slice(&std::fs::read(path).unwrap()).unwrap();
    let failures = Vec::from_iter(cases.iter().filter_map(|case| {
        let mut results = (0..1000).map(|seed| simulate_call(case, seed));
        let result = results.find(|&(seconds, attempt_count)| {
            seconds > case.max_seconds || attempt_count > case.max_attempt_count
        });
        Some((&case.name, result?))
    }));
    assert_eq!(failures, []);
}
