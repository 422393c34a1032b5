//! Admission in front of a simulated service of fixed capacity, in steps of one millisecond.

use std::ops::Range;

use super::*;

/// The default of [`Simulation::capacity`].
const CAPACITY: usize = 50;
const SERVICE_MILLIS: u64 = 10;
const BYTES_PER_WORK: usize = 100;
const RENEWAL_INDEX: usize = 1;

#[derive(Clone, Default)]
struct Outcomes {
    latencies: Vec<Duration>,
    shed_count: usize,
}

impl Outcomes {
    fn get_max_millis(&self) -> u128 {
        self.latencies.iter().max().unwrap().as_millis()
    }
}

struct Simulation {
    admission: Admission<()>,
    now: Duration,
    /// The latency of the service without a queue.
    service_millis: u64,
    /// The requests that it completes in a step.
    capacity: usize,
    /// The length of each client's requests. Each `BYTES_PER_WORK` take the capacity of one more request.
    byte_counts: Vec<usize>,
    /// Every fourth request of this client never ends.
    stalled_client: Option<usize>,
    start_count: u64,
    /// The client, request and start time of the running requests.
    service: VecDeque<(usize, Request<()>, Duration)>,
}

impl Simulation {
    fn new(client_count: usize) -> Self {
        let mut admission = Admission::new(2, crate::config::Settings::default().max_queue_delay);
        for _ in 0..client_count {
            admission.add_client();
        }
        Self {
            admission,
            now: Duration::ZERO,
            service_millis: SERVICE_MILLIS,
            capacity: CAPACITY,
            byte_counts: vec![0; client_count],
            stalled_client: None,
            start_count: 0,
            service: VecDeque::new(),
        }
    }

    fn add_process(&mut self, connection_count: usize, byte_count: usize) {
        let process_id = Some(self.byte_counts.len() as u64);
        for _ in 0..connection_count {
            self.admission.add_process_client(process_id);
            self.byte_counts.push(byte_count);
        }
    }

    /// Each client offers its rate in each step, and a renewal ten times a second. Nothing completes
    /// during `stall_steps`.
    fn run_steps(
        &mut self,
        step_count: u64,
        rates: &[usize],
        stall_steps: Range<u64>,
    ) -> Vec<Outcomes> {
        let mut outcomes = vec![Outcomes::default(); rates.len()];
        for step in 0..step_count {
            self.now += Duration::from_millis(1);
            let (now, admission) = (self.now, &mut self.admission);
            admission.update_limits(now);
            let mut decisions = Vec::new();
            for (index, &rate) in rates.iter().enumerate() {
                if admission.is_queue_full(index) {
                    continue;
                }
                admission.begin_read(true);
                let payload = vec![0; self.byte_counts[index]];
                let renewal = (step % 100 == 0).then_some(RENEWAL_INDEX);
                for procedure_index in std::iter::repeat_n(0, rate).chain(renewal) {
                    let request = Request {
                        destination: (),
                        procedure_index,
                        byte_count: payload.len(),
                        arrival_time: now,
                        update_count: 0,
                    };
                    let decision = admission.add_request(index, request, &payload);
                    decisions.extend(decision.map(|decision| (index, request, decision)));
                }
            }
            decisions.extend(std::iter::from_fn(|| {
                admission.take_request(now, &mut Vec::new())
            }));
            for (index, mut request, decision) in decisions {
                request.update_count = admission.get_update_count();
                if decision == Decision::Start {
                    self.start_count += 1;
                    if self.stalled_client != Some(index) || !self.start_count.is_multiple_of(4) {
                        self.service.push_back((index, request, now));
                    }
                } else {
                    assert_ne!(request.procedure_index, RENEWAL_INDEX);
                    outcomes[index].shed_count += 1;
                }
            }
            let mut work = 0;
            while work < self.capacity && !stall_steps.contains(&step) {
                let is_done = |entry: &mut (_, _, Duration)| {
                    now - entry.2 >= Duration::from_millis(self.service_millis)
                };
                let Some((index, request, start_time)) = self.service.pop_front_if(is_done) else {
                    break;
                };
                work += 1 + request.byte_count / BYTES_PER_WORK;
                admission.complete_request(index, request, Some((now - start_time, 0)));
                outcomes[index].latencies.push(now - request.arrival_time);
            }
        }
        outcomes
    }
}

#[test]
fn overload_keeps_the_throughput_and_bounds_the_latency() {
    for rate in [15, 30] {
        let mut simulation = Simulation::new(6);
        let rates = [rate, rate, rate, rate, rate, 1];
        simulation.run_steps(5000, &rates, 0..0);
        let outcomes = simulation.run_steps(3000, &rates, 0..0);
        let completed_count: usize = outcomes.iter().map(|client| client.latencies.len()).sum();
        assert_eq!(completed_count, 3000 * CAPACITY);
        assert!(outcomes[0].shed_count > 0);
        assert!(
            outcomes[0].get_max_millis() < 600,
            "{}",
            outcomes[0].get_max_millis()
        );
        assert_eq!(
            outcomes[5].shed_count, 0,
            "a client below its share is served"
        );

        simulation.run_steps(4000, &[1; 6], 0..0);
        assert!(!simulation.admission.is_overloaded());
    }
}

#[test]
fn backlog_of_a_stall_drains_without_a_refusal() {
    let mut simulation = Simulation::new(4);
    let outcomes = simulation.run_steps(12_000, &[10; 4], 1000..3000);
    assert!(outcomes.iter().all(|client| client.shed_count == 0));
    let outcomes = simulation.run_steps(100, &[10; 4], 0..0);
    assert_eq!(outcomes[0].get_max_millis(), SERVICE_MILLIS.into());
}

#[test]
fn flood_gets_the_spare_capacity_without_delaying_others() {
    // `MIN_GREEDY_WINDOW` is about half, all, and four times what these services run without a queue.
    for (factor, service_millis, max_millis) in [(8, 10, 14), (1, 40, 52), (1, 10, 42)] {
        let mut simulation = Simulation::new(4);
        (simulation.capacity, simulation.service_millis) = (CAPACITY * factor, service_millis);
        let rates = [1, 1, 1, 500].map(|rate| rate * factor);
        simulation.run_steps(2000, &[factor, factor, factor, 0], 0..0);
        simulation.run_steps(2000, &rates, 0..0);
        let outcomes = simulation.run_steps(3000, &rates, 0..0);
        let millis = outcomes[0].get_max_millis();
        assert!(millis <= max_millis, "{millis} exceeds {max_millis}");
        assert!(outcomes[3].latencies.len() > 3000 * simulation.capacity * 9 / 10);
        assert_eq!(simulation.admission.count_greedy_clients(), 1);
    }
}

#[test]
fn requests_that_wait_for_a_stopped_group_do_not_fill_a_window() {
    let mut simulation = Simulation::new(4);
    simulation.run_steps(5000, &[12, 1, 1, 1], 0..0);
    (simulation.stalled_client, simulation.service_millis) = (Some(0), 12);
    for _ in 0..4 {
        let outcomes = simulation.run_steps(3000, &[12, 1, 1, 1], 0..0);
        let completed_count = outcomes[0].latencies.len();
        assert!(
            completed_count > 26_000,
            "{completed_count} of 27,000 completed"
        );
    }
}

/// Returns the outcomes of a process with 8 requests a step, and then those of each connection of
/// a process that starts later, from `delay_steps` after that start.
fn run_surge(
    connection_count: usize,
    rate: usize,
    byte_count: usize,
    delay_steps: u64,
) -> Vec<Outcomes> {
    let mut simulation = Simulation::new(0);
    simulation.service_millis = 30;
    simulation.add_process(1, 50);
    simulation.add_process(connection_count, byte_count);
    simulation.run_steps(5000, &[8], 0..0);
    let rates = [vec![8], vec![rate; connection_count]].concat();
    simulation.run_steps(delay_steps, &rates, 0..0);
    simulation.run_steps(4000, &rates, 0..0)
}

#[test]
fn flood_on_many_connections_or_of_costly_requests_does_not_delay_others() {
    for (connection_count, rate, byte_count) in [(64, 16, 50), (1, 200, 400)] {
        let outcomes = run_surge(connection_count, rate, byte_count, 1000);
        let mut latencies = outcomes[0].latencies.clone();
        latencies.sort();
        let p99 = latencies[latencies.len() * 99 / 100];
        assert!(p99.as_millis() <= 39, "{connection_count}: {p99:?}");
        let flood_count: usize = outcomes[1..].iter().map(|one| one.latencies.len()).sum();
        let flood_work = flood_count * (1 + byte_count / BYTES_PER_WORK);
        println!("{connection_count} connections: p99 {p99:?}, flood work {flood_work}");
        assert!(flood_work > 4000 * CAPACITY / 2, "{flood_work}");
    }
}

#[test]
fn process_that_arrives_with_the_load_of_another_is_not_delayed() {
    let outcomes = run_surge(8, 1, 50, 0);
    assert!(outcomes.iter().all(|one| one.get_max_millis() == 30));
}

#[test]
fn heavy_process_keeps_its_rate_alone_or_beside_a_light_one() {
    for light_rate in [0, 1] {
        let mut simulation = Simulation::new(1);
        simulation.add_process(3, 0);
        simulation.run_steps(5000, &[light_rate], 0..0);
        // A loaded service batches.
        simulation.service_millis = 20;
        let outcomes = simulation.run_steps(3000, &[light_rate, 15, 15, 15], 0..0);
        assert_eq!(outcomes[1].get_max_millis(), 20);
    }
}

#[test]
fn backlog_of_a_burst_drains_without_a_refusal() {
    let mut simulation = Simulation::new(5);
    for (step_count, rate) in [(1000, 5), (1000, 50), (9000, 5)] {
        let outcomes = simulation.run_steps(step_count, &[rate; 5], 0..0);
        assert!(outcomes.iter().all(|client| client.shed_count == 0));
    }
    assert_eq!(simulation.admission.get_queued_count(), 0);
}

#[test]
fn busy_clients_beside_light_ones_are_not_delayed() {
    for rates in [[45, 1, 1, 1], [22, 22, 1, 1]] {
        let outcomes = Simulation::new(4).run_steps(2000, &rates, 0..0);
        assert_eq!(outcomes[0].get_max_millis(), SERVICE_MILLIS.into());
    }
}

#[test]
fn turn_that_ends_with_the_last_queued_request_leaves_no_deadline() {
    let mut admission = Simulation::new(1).admission;
    let request = Request {
        destination: (),
        procedure_index: 0,
        byte_count: 0,
        arrival_time: Duration::ZERO,
        update_count: 0,
    };
    admission.begin_read(false);
    assert_eq!(admission.add_request(0, request, &[]), None);
    assert!(
        admission
            .take_request(Duration::ZERO, &mut Vec::new())
            .is_some()
    );
    assert_eq!(admission.get_next_deadline(), None);
}

#[test]
fn closed_clients_release_their_queues_and_slots() {
    let mut simulation = Simulation::new(1);
    simulation.run_steps(1000, &[200], 0..0);
    assert!(simulation.admission.get_queued_count() > 0);
    let (admission, now) = (&mut simulation.admission, simulation.now);
    admission.close_client(0);
    while let Some((_, _, decision)) = admission.take_request(now, &mut Vec::new()) {
        assert_eq!(decision, Decision::Shed);
    }
    for (index, request, _) in simulation.service {
        admission.complete_request(index, request, None);
    }
    admission.update_limits(now + UPDATE_INTERVAL);
    assert_eq!((admission.clients.len(), admission.queued_bytes), (0, 0));
    assert_eq!(admission.get_next_deadline(), None);
}
