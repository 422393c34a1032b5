//! After a panic in a durable step, neither a caller, a retry loop nor a timer repeats that step.

use crate::case::*;
use crate::cluster::Cluster;
use pavane::__private::{Resolution, Setup, Suspensions};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::rc::Rc;

const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(3);

choreography! {
    protocol Division;

    role Gateway { addend: u64, divisors: Vec<u64>, durable timer_index: Cell<u8>, durable quotients: Cell<Vec<u64>>, durable cleanup_count: Cell<u32>, durable mean: Cell<f64> }
    role Worker { addend: u64 }
    node server { Gateway, Worker }

    on request set_addend(addend: u64) at gateway: Gateway {
        gateway.{ self.addend = addend; }
        let worker: Worker = gateway.(context.get_single_member::<Worker>());
        gateway.(addend) -> worker.addend: u64;
        worker.{ self.addend = addend; }
    }

    procedure divide_locally(divisor: u64) at gateway: Gateway {
        scope gateway.(true) {
            sleep gateway.(Duration::from_secs(1));
            gateway.{ self.quotients.push(100 / (divisor + self.addend)); }
        } cleanup { *self.cleanup_count += 1; }
    }

    procedure divide_remotely(divisor: u64) at gateway: Gateway {
        loop {
            let worker: Worker = gateway.(context.get_single_member::<Worker>());
            gateway.(divisor) -> worker.divisor: u64;
            worker.(100 / (divisor + self.addend)) -> gateway.quotient: u64 timeout (ATTEMPT_TIMEOUT) else { continue; }
            gateway.{ self.quotients.push(quotient); }
            return;
        }
    }

    durable on request retry_call(divisor: u64) at gateway: Gateway {
        loop {
            within gateway.(ATTEMPT_TIMEOUT) {
                call divide_locally(divisor) at gateway;
                return;
            }
        }
    }

    durable on request retry_message(divisor: u64) at gateway: Gateway {
        loop {
            let worker: Worker = gateway.(context.get_single_member::<Worker>());
            gateway.(divisor) -> worker.divisor: u64;
            worker.(100 / (divisor + self.addend)) -> gateway.quotient: u64 timeout (ATTEMPT_TIMEOUT) else { continue; }
            gateway.{ self.quotients.push(quotient); }
            return;
        }
    }

    durable on request first_caller(divisor: u64) at gateway: Gateway { call divide_remotely(divisor) at gateway; }
    durable on request second_caller(divisor: u64) at gateway: Gateway { call divide_remotely(divisor) at gateway; }

    durable procedure await_addend() at gateway: Gateway { wait gateway.(self.addend > 0); }

    durable on request divide_beside_keyed_call() at gateway: Gateway {
        par {
            call await_addend() at gateway key (0_u8);
            gateway.{ self.quotients.push(0); }
        } and {
            call divide_locally(0) at gateway;
        }
    }

    durable on request retry_through_group() at gateway: Gateway {
        loop {
            let gateways: [Gateway] = gateway.(context.list_members::<Gateway>());
            let worker: Worker = gateways.(context.get_single_member::<Worker>());
            worker.{ _ = 100 / self.addend; }
            sleep gateway.(ATTEMPT_TIMEOUT);
        }
    }

    durable procedure load() at gateway: Gateway { sleep gateway.(Duration::from_secs(1)); }

    procedure divide_at_once(divisor: u64) at gateway: Gateway {
        gateway.{ self.quotients.push(100 / (divisor + self.addend)); }
    }

    durable on request divide_after_keyed_call(divisor: u64, is_spawned: bool) at gateway: Gateway {
        call load() at gateway key (0_u8);
        if gateway.(is_spawned) {
            spawn divide_at_once(divisor) at gateway;
        } else {
            call divide_at_once(divisor) at gateway;
        }
    }

    on request select_timer(index: u8) at gateway: Gateway { gateway.{ *self.timer_index = index; } }

    durable on timer call_periodically at gateway: Gateway every (ATTEMPT_TIMEOUT) when (*self.timer_index == 1) limit (9) {
        call divide_locally(0) at gateway;
    }

    durable on timer send_periodically at gateway: Gateway every (ATTEMPT_TIMEOUT) when (*self.timer_index == 2) {
        let worker: Worker = gateway.(context.get_single_member::<Worker>());
        gateway.(0) -> worker.divisor: u64;
        worker.{ _ = 100 / (divisor + self.addend); }
    }

    durable on timer delegate_periodically at gateway: Gateway every (ATTEMPT_TIMEOUT) when (*self.timer_index == 3) limit (9) {
        call divide_remotely(0) at gateway;
    }

    durable on timer delegate_to_group at gateway: Gateway every (ATTEMPT_TIMEOUT) when (*self.timer_index == 4) {
        let gateways: [Gateway] = gateway.(context.list_members::<Gateway>());
        gateway.(0) -> gateways.divisor: u64;
        call divide_remotely(divisor) at gateways;
    }

    durable on timer delegate_valid_divisor at gateway: Gateway every (ATTEMPT_TIMEOUT) when (*self.timer_index == 5) {
        call divide_remotely(4) at gateway;
    }

    durable procedure divide_later() at gateway: Gateway { call divide_locally(0) at gateway; }
    durable procedure divide_first() at gateway: Gateway { call divide_at_once(0) at gateway; }

    durable on timer spawn_durably at gateway: Gateway every (ATTEMPT_TIMEOUT) when (*self.timer_index == 6) {
        spawn divide_later() at gateway;
    }

    on timer spawn_periodically at gateway: Gateway every (ATTEMPT_TIMEOUT) when (matches!(*self.timer_index, 7 | 8)) {
        if gateway.(*self.timer_index == 7) { spawn divide_later() at gateway; } else { spawn divide_first() at gateway; }
    }

    durable procedure divide_after_yield() at gateway: Gateway {
        yield gateway;
        call divide_at_once(0) at gateway;
    }

    durable on request start_child(is_spawned: bool) at gateway: Gateway {
        sleep gateway.(Duration::from_secs(1));
        if gateway.(is_spawned) {
            spawn divide_after_yield() at gateway;
        } else {
            call divide_after_yield() at gateway key (0_u8);
        }
    }

    on timer call_with_key at gateway: Gateway every (ATTEMPT_TIMEOUT) when (*self.timer_index == 9) {
        call divide_first() at gateway key (0_u8);
    }

    durable on start divide_at_start at gateway: Gateway {
        if gateway.(*self.timer_index == 10) { call divide_locally(0) at gateway; }
        if gateway.(*self.timer_index == 11) { spawn divide_later() at gateway; }
        if gateway.(*self.timer_index == 16) { call divide_at_once(0) at gateway; }
    }

    on start spawn_at_start at gateway: Gateway {
        if gateway.(*self.timer_index == 12) { spawn divide_later() at gateway; }
    }

    durable procedure run_job(divisor: u64) at gateway: Gateway { call divide_locally(divisor) at gateway; }

    durable procedure dispatch_jobs() at gateway: Gateway {
        loop {
            wait gateway.(!self.divisors.is_empty());
            let divisor: u64 = gateway.(self.divisors.remove(0));
            spawn run_job(divisor) at gateway;
        }
    }

    on start dispatch_at_start at gateway: Gateway {
        if gateway.(*self.timer_index == 13) { call dispatch_jobs() at gateway key (0_u8); }
        while gateway.(*self.timer_index == 14) {
            wait gateway.(!self.divisors.is_empty());
            let divisor: u64 = gateway.(self.divisors.remove(0));
            spawn run_job(divisor) at gateway;
        }
    }

    durable on start dispatch_durably at gateway: Gateway {
        if gateway.(*self.timer_index == 15) { call dispatch_jobs() at gateway; }
    }

    on request enqueue_job(divisor: u64) at gateway: Gateway { gateway.{ self.divisors.push(divisor); } }

    durable on request spawn_in_loop() at gateway: Gateway {
        loop {
            spawn divide_later() at gateway;
            sleep gateway.(ATTEMPT_TIMEOUT);
        }
    }

    durable on request store_mean() at gateway: Gateway {
        sleep gateway.(Duration::from_secs(1));
        gateway.{ *self.mean = 0.0 / self.addend as f64; }
    }
}

struct RestartedNode {
    cluster: Cluster,
    suspensions: Rc<Suspensions>,
}

impl RestartedNode {
    /// Runs `request` until the node panics, restarts the node, and runs it for several attempts.
    fn restart_after_panic(request: impl pavane::Call) -> Self {
        let mut cluster = Cluster::start(describe_system(), nodes::server(), 1);
        cluster.send_request(0, request);
        Self::run_until_restart(cluster)
    }

    fn run_until_restart(cluster: Cluster) -> Self {
        let mut node = Self::run_through_panic(cluster, Rc::default());
        node.run_attempts();
        node
    }

    /// Like [`Self::run_until_restart`], with two panics.
    fn run_until_second_restart(cluster: Cluster) -> Self {
        let node = Self::run_through_panic(cluster, Rc::default());
        let mut node = Self::run_through_panic(node.cluster, node.suspensions);
        node.run_attempts();
        node
    }

    fn run_through_panic(mut cluster: Cluster, suspensions: Rc<Suspensions>) -> Self {
        cluster.nodes[0].configure(Setup::Suspensions(&suspensions));
        catch_unwind(AssertUnwindSafe(|| cluster.run_for(ATTEMPT_TIMEOUT * 3))).unwrap_err();
        (suspensions.suspend_running_frame("a message")).expect("the panic has no suspension");
        let suspensions = Rc::new(Suspensions::restore(suspensions.list_stored()).unwrap());
        let (system, kind) = (describe_system(), nodes::server());
        let cluster = Cluster::recover_with_suspensions(
            system,
            kind,
            cluster.logs,
            Default::default(),
            Some(&suspensions),
        )
        .unwrap();
        Self {
            cluster,
            suspensions,
        }
    }

    fn run_attempts(&mut self) {
        let result = catch_unwind(AssertUnwindSafe(|| {
            self.cluster.run_for(ATTEMPT_TIMEOUT * 25)
        }));
        assert!(result.is_ok(), "the node has panicked again");
    }

    fn run_request(&mut self, request: impl pavane::Call) {
        self.cluster.send_request(0, request);
        self.run_attempts();
    }

    fn resolve_only_instance(&mut self, resolution: Resolution) {
        let instances = self.suspensions.list_instances();
        assert_eq!(instances.len(), 1, "{instances:?}");
        assert!(
            self.suspensions
                .resolve_instance(&instances[0].id, resolution)
        );
        self.run_attempts();
    }

    fn retry_after_repair(&mut self) {
        self.run_request(set_addend::Request { addend: 1 });
        self.resolve_only_instance(Resolution::Retry);
        assert_eq!(self.suspensions.list_instances(), []);
    }

    fn retry_all_after_repair(&mut self) {
        self.run_request(set_addend::Request { addend: 1 });
        for instance in self.suspensions.list_instances() {
            (self.suspensions).resolve_instance(&instance.id, Resolution::Retry);
        }
        self.run_attempts();
    }

    fn get_gateway(&mut self) -> &Gateway {
        self.cluster.nodes[0].get_role::<Gateway>().unwrap()
    }
}

/// Asserts that `healthy` finishes while `failing` is suspended, and `failing` after a retry.
fn assert_only_one_is_suspended(failing: impl pavane::Call, healthy: impl pavane::Call) {
    let mut node = RestartedNode::restart_after_panic(failing);
    node.run_request(healthy);
    assert_eq!(*node.get_gateway().quotients, [20]);
    node.retry_after_repair();
    assert_eq!(*node.get_gateway().quotients, [20, 100]);
    assert_eq!(node.cluster.count_frames(), [0]);
}

#[test]
fn a_retry_loop_does_not_repeat_a_call_that_has_panicked() {
    assert_only_one_is_suspended(
        retry_call::Request { divisor: 0 },
        retry_call::Request { divisor: 5 },
    );
}

#[test]
fn a_retry_loop_does_not_repeat_the_panic_of_its_receiver() {
    assert_only_one_is_suspended(
        retry_message::Request { divisor: 0 },
        retry_message::Request { divisor: 5 },
    );
}

/// Both instances have the counter 0.
#[test]
fn another_caller_of_a_suspended_procedure_keeps_running() {
    assert_only_one_is_suspended(
        first_caller::Request { divisor: 0 },
        second_caller::Request { divisor: 5 },
    );
}

#[test]
fn a_resolution_ends_the_retry_loop_of_a_caller() {
    for (resolution, cleanup_count) in [(Resolution::Abandon, 1), (Resolution::Discard, 0)] {
        let mut node = RestartedNode::restart_after_panic(retry_call::Request { divisor: 0 });
        assert_eq!(*node.get_gateway().cleanup_count, 0);
        node.resolve_only_instance(resolution);
        assert_eq!(*node.get_gateway().cleanup_count, cleanup_count);
        assert_eq!(node.cluster.count_frames(), [0]);
        assert_eq!(node.suspensions.list_instances(), []);
    }
}

#[test]
fn the_attempt_after_an_abandoned_one_is_suspended_without_a_panic() {
    let mut node = RestartedNode::restart_after_panic(retry_message::Request { divisor: 0 });
    node.resolve_only_instance(Resolution::Abandon);
    node.resolve_only_instance(Resolution::Discard);
    node.retry_after_repair();
    assert_eq!(*node.get_gateway().quotients, [100]);
}

#[test]
fn a_timer_does_not_repeat_the_panic_of_its_callee() {
    let mut node = RestartedNode::restart_after_panic(select_timer::Request { index: 1 });
    node.retry_after_repair();
    assert!(node.get_gateway().quotients.len() > 1);
}

#[test]
fn a_timer_does_not_repeat_the_panic_of_its_receiver() {
    let mut node = RestartedNode::restart_after_panic(select_timer::Request { index: 2 });
    node.retry_after_repair();
    assert_eq!(node.cluster.count_frames(), [0]);
}

#[test]
fn the_later_instances_of_a_timer_run_after_one_is_abandoned() {
    let mut node = RestartedNode::restart_after_panic(select_timer::Request { index: 2 });
    node.run_request(set_addend::Request { addend: 1 });
    node.resolve_only_instance(Resolution::Abandon);
    assert_eq!(node.suspensions.list_instances(), []);
    assert_eq!(node.cluster.count_frames(), [0]);
}

#[test]
fn a_timer_does_not_repeat_the_panic_of_a_name_that_its_callee_binds() {
    for index in [3, 4] {
        let mut node = RestartedNode::restart_after_panic(select_timer::Request { index });
        node.run_request(first_caller::Request { divisor: 5 });
        assert_eq!(*node.get_gateway().quotients, [20]);
        node.run_request(select_timer::Request { index: 5 });
        assert!(node.get_gateway().quotients.contains(&25));
        node.retry_after_repair();
        assert!(node.get_gateway().quotients.contains(&100));
    }
}

#[test]
fn a_panic_after_a_keyed_call_suspends_only_its_caller() {
    for is_spawned in [false, true] {
        assert_only_one_is_suspended(
            divide_after_keyed_call::Request {
                divisor: 0,
                is_spawned,
            },
            divide_after_keyed_call::Request {
                divisor: 5,
                is_spawned,
            },
        );
    }
}

#[test]
fn a_keyed_instance_does_not_return_into_a_suspended_caller() {
    let mut node = RestartedNode::restart_after_panic(divide_beside_keyed_call::Request {});
    assert!(node.get_gateway().quotients.is_empty());
    node.run_request(set_addend::Request { addend: 1 });
    assert!(
        node.get_gateway().quotients.is_empty(),
        "the suspended instance has taken a step"
    );
    node.retry_after_repair();
    assert_eq!(*node.get_gateway().quotients, [0, 100]);
    assert_eq!(node.cluster.count_frames(), [0]);
}

#[test]
fn a_retry_loop_does_not_repeat_the_panic_of_a_name_that_a_group_binds() {
    let mut node = RestartedNode::restart_after_panic(retry_through_group::Request {});
    node.resolve_only_instance(Resolution::Abandon);
    node.retry_after_repair();
}

#[test]
fn a_timer_does_not_repeat_the_panic_of_an_instance_that_it_spawns() {
    for index in [6, 7, 8, 9] {
        let mut node = RestartedNode::restart_after_panic(select_timer::Request { index });
        node.run_request(first_caller::Request { divisor: 5 });
        assert_eq!(*node.get_gateway().quotients, [20]);
        node.retry_after_repair();
        assert!(node.get_gateway().quotients.contains(&100));
    }
}

/// Returns a node whose start procedures have read `index` from `timer_index`.
fn start_with_index(index: u8) -> Cluster {
    let mut cluster = Cluster::start(describe_system(), nodes::server(), 1);
    cluster.send_request(0, select_timer::Request { index });
    Cluster::recover(describe_system(), nodes::server(), cluster.logs).unwrap()
}

fn assert_start_does_not_repeat_panic(index: u8) {
    let mut node = RestartedNode::run_until_restart(start_with_index(index));
    node.run_request(first_caller::Request { divisor: 5 });
    node.retry_after_repair();
    assert_eq!(*node.get_gateway().quotients, [20, 100, 100]);
}

#[test]
fn a_start_procedure_does_not_repeat_the_panic_of_its_last_instance() {
    assert_start_does_not_repeat_panic(10);
}

#[test]
fn the_instances_that_each_start_spawns_end_the_node_only_twice() {
    for index in [11, 12] {
        let mut node = RestartedNode::run_until_second_restart(start_with_index(index));
        node.run_request(first_caller::Request { divisor: 5 });
        node.retry_all_after_repair();
        assert_eq!(*node.get_gateway().quotients, [20, 100, 100, 100]);
    }
}

/// An open bug: that step precedes all others of its role, which may answer wrongly without it.
#[test]
#[should_panic(expected = "the panic has no suspension")]
fn a_panic_in_the_first_step_of_a_start_procedure_has_a_suspension() {
    let (mut cluster, suspensions) = (start_with_index(0), Rc::default());
    cluster.send_request(0, select_timer::Request { index: 16 });
    let (system, kind) = (describe_system(), nodes::server());
    let recover = || {
        Cluster::recover_with_suspensions(
            system,
            kind,
            cluster.logs,
            Default::default(),
            Some(&suspensions),
        )
    };
    if catch_unwind(AssertUnwindSafe(recover)).is_err() {
        (suspensions.suspend_running_frame("a message")).expect("the panic has no suspension");
    }
}

#[test]
fn two_suspended_jobs_pause_no_job_with_other_variables() {
    let mut node = RestartedNode {
        cluster: start_with_index(14),
        suspensions: Rc::default(),
    };
    for _ in 0..2 {
        node.cluster
            .send_request(0, enqueue_job::Request { divisor: 0 });
        node = RestartedNode::run_through_panic(node.cluster, node.suspensions);
    }
    for divisor in [0, 5] {
        node.run_request(enqueue_job::Request { divisor });
    }
    assert_eq!(*node.get_gateway().quotients, [20]);
    node.retry_all_after_repair();
    assert_eq!(*node.get_gateway().quotients, [20, 100, 100, 100]);
}

#[test]
fn a_suspended_job_pauses_no_other_job_of_a_start_procedure() {
    let quotients = [13, 14, 15].map(|index| {
        let mut cluster = start_with_index(index);
        cluster.send_request(0, enqueue_job::Request { divisor: 0 });
        let mut node = RestartedNode::run_until_restart(cluster);
        node.run_request(enqueue_job::Request { divisor: 5 });
        node.retry_after_repair();
        node.get_gateway().quotients.to_vec()
    });
    assert_eq!(quotients, [[20, 100]; 3], "the valid job was paused");
}

#[test]
fn the_instances_that_a_loop_spawns_end_the_node_only_twice() {
    let mut cluster = start_with_index(0);
    cluster.send_request(0, spawn_in_loop::Request {});
    let mut node = RestartedNode::run_until_second_restart(cluster);
    node.retry_all_after_repair();
    assert!(node.get_gateway().quotients.len() > 50);
}

#[test]
fn a_panic_of_an_instance_that_is_not_stored_yet_suspends_its_creator() {
    for is_spawned in [false, true] {
        let mut node = RestartedNode::restart_after_panic(start_child::Request { is_spawned });
        node.retry_after_repair();
        assert_eq!(*node.get_gateway().quotients, [100]);
    }
}

#[test]
fn a_step_whose_change_has_no_encoding_is_suspended_at_its_second_panic() {
    let mut cluster = Cluster::start(describe_system(), nodes::server(), 1);
    cluster.send_request(0, store_mean::Request {});
    let mut has_encoding_panic = false;
    for is_suspended in [false, true] {
        let suspensions = Rc::new(Suspensions::default());
        suspensions.encodes_each_step.set(has_encoding_panic);
        cluster = Cluster::recover(describe_system(), nodes::server(), cluster.logs).unwrap();
        cluster.nodes[0].configure(Setup::Suspensions(&suspensions));
        catch_unwind(AssertUnwindSafe(|| cluster.run_for(ATTEMPT_TIMEOUT))).unwrap_err();
        assert_eq!(
            suspensions.suspend_running_frame("").is_some(),
            is_suspended
        );
        has_encoding_panic = suspensions.is_writing_record.get();
    }
}

#[test]
#[should_panic(expected = "the node has panicked again")]
fn a_durable_start_procedure_does_not_repeat_the_panic_of_an_instance_that_it_spawns() {
    assert_start_does_not_repeat_panic(11);
}

#[test]
#[should_panic(expected = "the node has panicked again")]
fn a_volatile_start_procedure_does_not_repeat_the_panic_of_an_instance_that_it_spawns() {
    assert_start_does_not_repeat_panic(12);
}

#[test]
#[should_panic(expected = "the node has panicked again")]
fn a_loop_does_not_repeat_the_panic_of_an_instance_that_it_spawns() {
    RestartedNode::restart_after_panic(spawn_in_loop::Request {});
}
