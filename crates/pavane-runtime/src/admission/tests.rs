//! Admission in front of a simulated service, in steps of one millisecond.

use super::*;

/// The requests that the service completes in a step.
const CAPACITY: usize = 100;
const SERVICE_MS: u64 = 10;
const RENEWAL_INDEX: usize = 1;

#[derive(Clone, Copy)]
enum Load {
    /// This many requests in each step, and a renewal in every hundredth.
    Open(usize),
    /// This many unanswered requests, each on a connection of its own.
    Closed(usize),
}
use Load::{Closed, Open};

#[derive(Clone, Default)]
struct Outcomes {
    /// Of the results within their timeout.
    latencies_ms: Vec<u64>,
    late_count: usize,
    refusal_delays_ms: Vec<u64>,
}

fn get_percentile(values: &[u64], percent: usize) -> u64 {
    let mut values = values.to_vec();
    values.sort_unstable();
    values[(values.len() - 1) * percent / 100]
}

impl Outcomes {
    fn get_p99_ms(&self) -> u64 {
        get_percentile(&self.latencies_ms, 99)
    }
}

struct Simulation {
    /// A request's destination is its client.
    admission: Admission<usize>,
    now: Duration,
    timeout: Duration,
    /// The latency of the service without a queue.
    service_ms: u64,
    capacity: usize,
    /// The capacity varies by up to this much, and changes every 50 ms.
    noise_percent: u64,
    /// The service works in rounds, and each takes this long beyond the time of its requests.
    round_overhead_ms: Option<u64>,
    round: (Duration, usize),
    /// Every second request of this client never ends.
    stalled_client: Option<usize>,
    start_count: u64,
    unanswered_counts: Vec<usize>,
    /// The running requests with their start times.
    service: VecDeque<(Request<usize>, Ticket, Duration)>,
}

impl Simulation {
    /// Each client first sends a request in each step, for a second.
    fn new(client_count: usize) -> Self {
        let mut admission = Admission::new(2, crate::config::Settings::default().max_queue_delay);
        for index in 0..client_count {
            admission.add_connection(ClientIdentity::Name(index as u64));
        }
        let mut simulation = Self {
            admission,
            now: Duration::ZERO,
            timeout: Duration::from_secs(30),
            service_ms: SERVICE_MS,
            capacity: CAPACITY,
            noise_percent: 0,
            round_overhead_ms: None,
            round: (Duration::ZERO, 0),
            stalled_client: None,
            start_count: 0,
            unanswered_counts: vec![0; client_count],
            service: VecDeque::new(),
        };
        simulation.run_steps(1000, &vec![Open(1); client_count]);
        simulation
    }

    fn send_requests(&mut self, index: usize, load: Load) -> Vec<(Request<usize>, Decision)> {
        let (count, has_renewal) = match load {
            Open(rate) => (rate, rate > 0 && self.now.as_millis().is_multiple_of(100)),
            Closed(count) => (count.saturating_sub(self.unanswered_counts[index]), false),
        };
        let mut credit = self.admission.get_credit(index);
        let mut decisions = Vec::new();
        for procedure_index in
            std::iter::repeat_n(0, count).chain(has_renewal.then_some(RENEWAL_INDEX))
        {
            let request = Request {
                destination: index,
                procedure_index,
                arrival_time: self.now,
                timeout: self.timeout,
                is_pipelined: matches!(load, Open(_)),
            };
            self.unanswered_counts[index] += 1;
            let decision = if credit > 0 {
                credit -= 1;
                self.admission.start_requests(index, 1, self.timeout);
                Some(Decision::Start(self.admission.get_ticket(index)))
            } else {
                self.admission.queue_request(index, request, &[])
            };
            decisions.extend(decision.map(|decision| (request, decision)));
        }
        decisions
    }

    /// Returns the number of requests that may complete in this step.
    fn count_completions(&mut self) -> usize {
        let hash = xxhash_rust::xxh3::xxh3_64(&(self.now.as_millis() / 50).to_le_bytes());
        let percent = 100 - self.noise_percent + hash % (2 * self.noise_percent + 1);
        let capacity = self.capacity * percent as usize / 100;
        let Some(overhead_ms) = self.round_overhead_ms else {
            return capacity;
        };
        if self.now < self.round.0 {
            return 0;
        }
        let count = self.service.len() - self.round.1;
        let end_time = self.now + Duration::from_millis(overhead_ms + (count / capacity) as u64);
        std::mem::replace(&mut self.round, (end_time, count)).1
    }

    fn run_steps(&mut self, step_count: usize, loads: &[Load]) -> Vec<Outcomes> {
        let mut outcomes = vec![Outcomes::default(); loads.len()];
        for _ in 0..step_count {
            self.now += Duration::from_millis(1);
            let now = self.now;
            let get_age_ms = |request: Request<_>| (now - request.arrival_time).as_millis() as u64;
            self.admission.update_limits(now);
            let mut decisions = Vec::new();
            for (index, &load) in loads.iter().enumerate() {
                decisions.extend(self.send_requests(index, load));
            }
            decisions.extend(std::iter::from_fn(|| {
                self.admission.take_request(&mut Vec::new())
            }));
            for (request, decision) in decisions {
                let index = request.destination;
                let Decision::Start(ticket) = decision else {
                    assert!(request.procedure_index != RENEWAL_INDEX || get_age_ms(request) > 0);
                    self.unanswered_counts[index] -= 1;
                    outcomes[index].refusal_delays_ms.push(get_age_ms(request));
                    continue;
                };
                self.start_count += 1;
                if self.stalled_client != Some(index) || self.start_count.is_multiple_of(2) {
                    self.service.push_back((request, ticket, now));
                }
            }
            let service_time = Duration::from_millis(self.service_ms);
            for _ in 0..self.count_completions() {
                let is_done = |entry: &mut (_, _, Duration)| now - entry.2 >= service_time;
                let Some((request, ticket, start_time)) = self.service.pop_front_if(is_done) else {
                    break;
                };
                self.admission
                    .complete_requests(ticket, 1, Some(now - start_time));
                self.unanswered_counts[request.destination] -= 1;
                let outcomes = &mut outcomes[request.destination];
                match now - request.arrival_time > request.timeout {
                    true => outcomes.late_count += 1,
                    false => outcomes.latencies_ms.push(get_age_ms(request)),
                }
            }
        }
        outcomes
    }
}

fn count_results(outcomes: &[Outcomes]) -> usize {
    outcomes.iter().map(|one| one.latencies_ms.len()).sum()
}

fn count_refusals(outcomes: &[Outcomes]) -> usize {
    outcomes.iter().map(|one| one.refusal_delays_ms.len()).sum()
}

#[test]
fn each_second_of_an_overload_keeps_the_goodput_and_its_end_restores_the_latency() {
    for (rate, timeout_ms) in [
        (150, 1000),
        (300, 1000),
        (1000, 1000),
        (300, 100),
        (300, 30_000),
    ] {
        let mut simulation = Simulation::new(1);
        simulation.timeout = Duration::from_millis(timeout_ms);
        simulation.run_steps(1000, &[Open(rate)]);
        for second in 1..5 {
            let outcomes = simulation.run_steps(1000, &[Open(rate)]);
            let count = count_results(&outcomes);
            assert!(
                count >= 950 * CAPACITY,
                "{rate}, {timeout_ms} ms: {count} in second {second}"
            );
            if second > 1 {
                assert_eq!(get_percentile(&outcomes[0].refusal_delays_ms, 99), 0);
            }
        }
        assert_eq!(simulation.admission.get_shedding_count(), 1);
        simulation.run_steps(1000, &[Open(50)]);
        let outcomes = simulation.run_steps(1000, &[Open(50)]);
        assert_eq!(
            (outcomes[0].get_p99_ms(), count_refusals(&outcomes)),
            (SERVICE_MS, 0)
        );
        assert_eq!(simulation.admission.get_shedding_count(), 0);
    }
}

#[test]
fn client_within_its_share_is_not_delayed_by_a_flood() {
    for flood in [Open(300), Open(1000), Closed(8000), Closed(30_000)] {
        let mut simulation = Simulation::new(2);
        let loads = [Open(10), flood];
        let first_outcomes = simulation.run_steps(3000, &loads);
        let outcomes = simulation.run_steps(5000, &loads);
        assert_eq!(
            count_refusals(&first_outcomes[..1]) + count_refusals(&outcomes[..1]),
            0
        );
        assert_eq!(
            [0, 1].map(|index| simulation.admission.is_light(index)),
            [true, false]
        );
        let p99_ms = outcomes[0].get_p99_ms();
        assert!(p99_ms <= 3 * SERVICE_MS, "{p99_ms} ms");
        assert!(count_results(&outcomes) >= 4500 * CAPACITY);
    }
}

#[test]
fn flood_is_held_back_although_the_service_is_noisy_or_works_in_rounds() {
    for (noise_percent, round_overhead_ms) in [(40, None), (0, Some(3)), (40, Some(3))] {
        let mut simulation = Simulation::new(2);
        (simulation.noise_percent, simulation.round_overhead_ms) =
            (noise_percent, round_overhead_ms);
        simulation.service_ms = round_overhead_ms.map_or(SERVICE_MS, |_| 0);
        let loads = [Open(5), Open(300)];
        simulation.run_steps(1000, &[Open(5), Open(0)]);
        simulation.run_steps(2000, &loads);
        let outcomes = simulation.run_steps(20_000, &loads);
        let (p50_ms, p99_ms) = (
            get_percentile(&outcomes[0].latencies_ms, 50),
            outcomes[0].get_p99_ms(),
        );
        let percent = count_results(&outcomes) / (200 * CAPACITY);
        println!(
            "{noise_percent}% noise, {round_overhead_ms:?}: p50 {p50_ms} ms, p99 {p99_ms} ms, {percent}% of the capacity"
        );
        assert!(p50_ms <= 60 && percent >= 85);
    }
}

#[test]
fn clients_beyond_their_share_get_equal_rates_whatever_they_offer() {
    let mut simulation = Simulation::new(3);
    let loads = [Open(60), Open(1000), Closed(30_000)];
    simulation.run_steps(2000, &loads);
    for outcomes in simulation.run_steps(3000, &loads) {
        let count = outcomes.latencies_ms.len();
        assert!(count.abs_diff(1000 * CAPACITY) < 50 * CAPACITY, "{count}");
    }
}

#[test]
fn new_client_beside_a_steady_one_gets_its_rate_below_saturation() {
    // A loaded service batches, which raises its latency without a queue.
    for (service_ms, max_p99_ms) in [(SERVICE_MS, SERVICE_MS), (30, 30), (80, 200)] {
        let mut simulation = Simulation::new(2);
        simulation.run_steps(5000, &[Open(15), Open(0)]);
        simulation.service_ms = service_ms;
        let first_outcomes = simulation.run_steps(1000, &[Open(15), Open(75)]);
        let outcomes = simulation.run_steps(20_000, &[Open(15), Open(75)]);
        assert_eq!(
            count_refusals(&first_outcomes) + count_refusals(&outcomes),
            0
        );
        assert!(outcomes[1].latencies_ms.len() > 74 * 20_000);
        let p99_ms = outcomes[1].get_p99_ms();
        assert!(p99_ms <= max_p99_ms, "{service_ms} ms: {p99_ms} ms");
    }
}

#[test]
fn backlog_of_a_stall_drains_without_a_refusal_behind_the_new_requests() {
    let mut simulation = Simulation::new(4);
    let loads = [Open(20); 4];
    simulation.run_steps(1000, &loads);
    simulation.capacity = 0;
    let stalled_outcomes = simulation.run_steps(2000, &loads);
    simulation.capacity = CAPACITY;
    let first_outcomes = simulation.run_steps(1000, &loads);
    let outcomes = simulation.run_steps(1000, &loads);
    assert!(get_percentile(&outcomes[0].latencies_ms, 75) < 400);
    let last_outcomes = simulation.run_steps(9000, &loads);
    for outcomes in [stalled_outcomes, first_outcomes, outcomes, last_outcomes] {
        assert_eq!(count_refusals(&outcomes), 0);
    }
    assert_eq!(
        simulation.run_steps(100, &loads)[0].get_p99_ms(),
        SERVICE_MS
    );
}

#[test]
fn burst_at_a_slow_service_is_not_refused() {
    for (step_count, rate) in [(1, 100_000), (3000, 5)] {
        let mut simulation = Simulation::new(1);
        simulation.capacity = 1;
        let first_outcomes = simulation.run_steps(step_count, &[Open(rate)]);
        let outcomes = simulation.run_steps(5000, &[Open(0)]);
        assert_eq!(
            count_refusals(&first_outcomes) + count_refusals(&outcomes),
            0
        );
    }
}

#[test]
fn queued_request_never_starts_after_its_deadline() {
    let mut simulation = Simulation::new(1);
    simulation.timeout = Duration::from_millis(500);
    simulation.run_steps(1000, &[Open(50)]);
    simulation.capacity = 0;
    simulation.run_steps(400, &[Open(50)]);
    let running_count = simulation.service.len();
    let outcomes = simulation.run_steps(550, &[Open(0)]);
    assert!(get_percentile(&outcomes[0].refusal_delays_ms, 100) <= 520);
    assert_eq!(simulation.admission.get_queued_count(), 0);
    simulation.capacity = CAPACITY;
    assert_eq!(
        simulation.run_steps(1000, &[Open(0)])[0].late_count,
        running_count
    );
}

#[test]
fn requests_that_wait_for_a_stopped_group_do_not_fill_the_window() {
    let mut simulation = Simulation::new(1);
    simulation.run_steps(1000, &[Open(80)]);
    simulation.stalled_client = Some(0);
    for _ in 0..4 {
        let outcomes = simulation.run_steps(2000, &[Open(80)]);
        assert!(count_results(&outcomes) > 79_000);
        assert_eq!(outcomes[0].get_p99_ms(), SERVICE_MS);
    }
}

#[test]
fn service_that_becomes_slower_than_the_target_regains_its_rate() {
    let mut simulation = Simulation::new(1);
    simulation.run_steps(1000, &[Open(50)]);
    simulation.service_ms = 400;
    simulation.run_steps(10_000, &[Open(50)]);
    let outcomes = simulation.run_steps(2000, &[Open(50)]);
    assert_eq!(
        (outcomes[0].get_p99_ms(), count_refusals(&outcomes)),
        (400, 0)
    );
}

#[test]
fn requests_that_wait_for_each_other_all_start() {
    let mut simulation = Simulation::new(1);
    simulation.capacity = 0;
    simulation.run_steps(5000, &[Closed(50_000)]);
    assert_eq!(simulation.service.len(), 50_000);
}

#[test]
fn closed_loop_below_the_queue_delay_is_served_in_order() {
    let mut simulation = Simulation::new(1);
    simulation.run_steps(1000, &[Closed(30_000)]);
    let outcomes = simulation.run_steps(3000, &[Closed(30_000)]);
    assert_eq!(
        (count_results(&outcomes), count_refusals(&outcomes)),
        (3000 * CAPACITY, 0)
    );
    assert!(outcomes[0].get_p99_ms() <= 300);
}

#[test]
fn queue_returns_each_payload_in_either_order() {
    let mut queue = RequestQueue::new(UPDATE_INTERVAL);
    for length in 0..4_u8 {
        let request = Request {
            destination: length,
            procedure_index: 0,
            arrival_time: Duration::ZERO,
            timeout: Duration::MAX,
            is_pipelined: true,
        };
        queue.push_request(request, &vec![length; length.into()], Duration::ZERO);
    }
    for (progress_ms, expected) in [(100, 3), (0, 0), (0, 1), (100, 2)] {
        let mut payload = vec![9];
        let request = queue.pop_request(Duration::from_millis(progress_ms), &mut payload);
        assert_eq!(
            (request.destination, payload),
            (expected, vec![expected; expected.into()])
        );
    }
}

#[test]
fn client_is_removed_after_its_last_connection_and_request() {
    let mut simulation = Simulation::new(1);
    assert_eq!(
        simulation.admission.add_connection(ClientIdentity::Name(0)),
        0
    );
    simulation.run_steps(300, &[Open(200)]);
    assert!(simulation.admission.get_queued_count() > 0);
    (0..2).for_each(|_| simulation.admission.remove_connection(0));
    assert_eq!(simulation.admission.clients.len(), 1);
    for step in 1..1000 {
        let (admission, now) = (&mut simulation.admission, simulation.now);
        admission.update_limits(now + Duration::from_millis(step));
        let running = simulation.service.drain(..).map(|entry| entry.1);
        let started = std::iter::from_fn(|| admission.take_request(&mut Vec::new()));
        let started = started.filter_map(|(_, decision)| match decision {
            Decision::Start(ticket) => Some(ticket),
            Decision::Refuse => None,
        });
        for ticket in Vec::from_iter(running.chain(started)) {
            admission.complete_requests(ticket, 1, None);
        }
    }
    let admission = &simulation.admission;
    assert_eq!(
        (admission.clients.len(), admission.indices_by_identity.len()),
        (0, 0)
    );
    assert_eq!(
        (admission.queued_bytes, admission.get_next_deadline()),
        (0, None)
    );
}
