//! The ids of host calls, and the moment at which a completion is confirmed.

use crate::cluster::Cluster;
use pavane::__private::{Membership, Mode, Node, NodeConfig, Output, Setup};
use pavane::host::{HostCall, HostReply, HostRequest, PendingCall, call_host};
use pavane::prelude::*;
use pavane::{Call, NodeKind};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::rc::Rc;

#[pavane::data]
struct DrawNumber;

impl HostCall for DrawNumber {
    const NAME: &'static str = "draw_number";
    type Output = u8;
}

choreography! {
    protocol Lottery;
    use protocol pavane::host::HostCalls;

    role Log {}
    role Server { include host: pavane::host::HostCaller, durable number: Cell<u8> }
    node server { Server }
    node replica { Log, replicated Server }

    on start lead at log: Log { log.{ context.get_port_mut().start_role(1); } }

    on condition commit at log: Log when (context.get_port().has_batch()) {
        log.{ context.get_port_mut().take_batch(); context.get_port_mut().commit_batch(1); }
    }

    durable on request draw() at server: Server {
        let reply: HostReply = call call_host(HostRequest::new(&DrawNumber)) at server;
        server.{ *self.number = reply.decode_output::<DrawNumber>(); }
    }

    durable on request divide() at server: Server {
        let reply: HostReply = call call_host(HostRequest::new(&DrawNumber)) at server;
        server.{ *self.number = 100 / reply.decode_output::<DrawNumber>(); }
    }

    on request await_signal() at server: Server {
        scope server.(true) {
            wait server.({ EVALUATION_COUNT.set(EVALUATION_COUNT.get() + 1); Signal::new("unused").until(false) });
        }
    }
}

fn send_request<C: Call>(node: &mut Node, request: C) {
    let index = (node.list_requests().iter()).position(|info| info.name == C::NAME);
    node.handle_request(0, index.unwrap(), &pavane::encode(&request));
}

fn create_node(kind: &NodeKind, seed: u64) -> Node {
    let membership = Membership::new(&describe_system(), &[(kind.name, 1)]).unwrap();
    let config = NodeConfig {
        membership: membership.into(),
        node_index: 0,
        parameters: Default::default(),
        seed,
        mode: Mode::Production,
        volatile_fields: Vec::new(),
    };
    Node::new(kind, config)
}

/// Starts the only node of a new cluster, and returns it with its first call.
fn start_call(kind: NodeKind, seed: u64) -> (Node, PendingCall<DrawNumber>) {
    let mut node = create_node(&kind, seed);
    node.start(seed).unwrap();
    send_request(&mut node, draw::Request {});
    node.run_ready();
    if let Some(write) = node.take_write() {
        node.handle_synced(write.offset + write.bytes.len() as u64);
    }
    let call = take_call(&mut node);
    (node, call)
}

fn take_call(node: &mut Node) -> PendingCall<DrawNumber> {
    let call = std::iter::from_fn(|| node.poll_output()).find_map(|output| match output {
        Output::Event(event) => PendingCall::from_event(&event),
        _ => None,
    });
    call.unwrap()
}

#[test]
fn completion_is_confirmed_only_once_its_result_is_stored() {
    let (mut node, call) = start_call(nodes::server(), 1);
    send_request(&mut node, call.create_completion(&7));
    assert!(node.poll_output().is_none());
    node.run_ready();
    assert_eq!(*node.get_role::<Server>().unwrap().number, 7);
    let write = node.take_write().unwrap();
    assert!(node.poll_output().is_none());
    node.handle_synced(write.offset + write.bytes.len() as u64);
    let outputs = std::iter::from_fn(|| node.poll_output());
    let responses =
        outputs.filter(|output| matches!(output, Output::Response { result: Ok(_), .. }));
    assert_eq!(responses.count(), 2);
}

/// The second count is above the number of steps that a node runs at once.
#[test]
fn completion_before_the_first_step_of_a_restarted_caller_is_its_result() {
    for caller_count in [1, 5_000] {
        let mut node = create_node(&nodes::server(), 1);
        node.start(1).unwrap();
        (0..caller_count).for_each(|_| send_request(&mut node, draw::Request {}));
        let write = node.take_write().unwrap();
        node.handle_synced(write.offset + write.bytes.len() as u64);
        let last_call = (0..caller_count)
            .map(|_| take_call(&mut node))
            .last()
            .unwrap();

        let mut node = create_node(&nodes::server(), 2);
        node.recover(write.offset, &write.bytes).unwrap();
        node.start(2).unwrap();
        for output in [7, 8] {
            send_request(&mut node, last_call.create_completion(&output));
            let mut results = (0..10).flat_map(|_| {
                node.run_ready();
                if let Some(write) = node.take_write() {
                    node.handle_synced(write.offset + write.bytes.len() as u64);
                }
                Vec::from_iter(std::iter::from_fn(|| node.poll_output()))
            });
            assert!(results.any(|output| matches!(output, Output::Response { result: Ok(_), .. })));
            assert_eq!(
                *node.get_role::<Server>().unwrap().number,
                7,
                "{caller_count}"
            );
        }
    }
}

/// The frames that version 0.6.0 has stored cannot be drained without their host.
#[test]
fn call_keeps_the_fingerprint_of_its_stored_frames() {
    let (node, _) = start_call(nodes::server(), 1);
    let mut procedures = node.list_frames().map(|frame| frame.part.procedure);
    let procedure = procedures.find(|procedure| procedure.name == "call_host");
    assert_eq!(procedure.unwrap().fingerprint, 0xe2c2dc62a4eacf96);
}

thread_local! {
    static EVALUATION_COUNT: std::cell::Cell<u32> = const { std::cell::Cell::new(0) };
}

#[test]
fn scope_that_cannot_fail_does_not_poll_a_signal() {
    let mut cluster = Cluster::start(describe_system(), nodes::server(), 1);
    cluster.send_request(0, await_signal::Request {});
    let initial_count = EVALUATION_COUNT.get();
    cluster.send_request(0, draw::Request {});
    cluster.run_for(Duration::from_secs(3));
    assert_eq!(EVALUATION_COUNT.get(), initial_count);
}

#[test]
fn completion_for_a_suspended_caller_is_not_confirmed() {
    let (mut cluster, suspensions) = (
        Cluster::start(describe_system(), nodes::server(), 1),
        Rc::default(),
    );
    cluster.nodes[0].configure(Setup::Suspensions(&suspensions));
    send_request(&mut cluster.nodes[0], divide::Request {});
    let write = cluster.nodes[0].take_write().unwrap();
    cluster.nodes[0].handle_synced(write.offset + write.bytes.len() as u64);
    cluster.logs[0].push((write.offset, write.bytes));
    let completion = take_call(&mut cluster.nodes[0]).create_completion(&0);
    catch_unwind(AssertUnwindSafe(|| {
        cluster.send_request(0, completion.clone())
    }))
    .unwrap_err();
    suspensions.suspend_running_frame("a message").unwrap();

    let (system, kind) = (describe_system(), nodes::server());
    let mut cluster = Cluster::recover_with_suspensions(
        system,
        kind,
        cluster.logs,
        Default::default(),
        Some(&suspensions),
    )
    .unwrap();
    cluster.send_request(0, completion);
    assert_eq!(
        cluster
            .responses
            .pop()
            .unwrap()
            .map_err(|refusal| refusal.kind),
        Err(RefusalKind::Unknown)
    );
}

#[test]
fn calls_of_a_replicated_role_have_other_ids_in_another_cluster() {
    let [first, second] = [1, 2].map(|seed| start_call(nodes::replica(), seed).1.id);
    assert_ne!(first, second);
}
