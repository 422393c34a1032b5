//! Calls of the host application, with the results that a scenario lists.

use pavane::checker::prelude::*;
use pavane::checker::violation::ViolationKind;
use pavane::host::{HostCall, HostCallEvent, HostReply, HostRequest, call_host};
use pavane::prelude::*;

use crate::assert_all_engines_fail;
use crate::support::{assert_engines_agree, assert_fails, assert_passes};

#[pavane::data]
struct WriteChunk {
    id: u64,
}

impl HostCall for WriteChunk {
    const NAME: &'static str = "write_chunk";
    type Output = Result<(), String>;
}

choreography! {
    protocol Chunks;
    use protocol pavane::host::HostCalls;

    role Server[] { include host: pavane::host::HostCaller, parameter handles_errors: bool = true }

    node server { Server }

    durable on request store(id: u64) -> bool at server: Server {
        let reply: HostReply = call call_host(HostRequest::new(&WriteChunk { id })) at server;
        let is_stored = server.(reply.decode_output::<WriteChunk>().is_ok());
        assert server.(is_stored || self.handles_errors);
        return server.(is_stored);
    }

    /// The calls after the first wait are beyond a budget of 0 timeouts, so only the continuation makes them.
    on request store_until_success(id: u64) at server: Server {
        wait server.(false) timeout (Duration::from_secs(1)) else {}
        loop {
            let reply: HostReply = call call_host(HostRequest::new(&WriteChunk { id })) at server;
            if server.(reply.decode_output::<WriteChunk>().is_ok()) { return; }
            wait server.(false) timeout (Duration::from_secs(1)) else {}
        }
    }

    on request store_with_deadline(id: u64) at server: Server {
        within server.(Duration::from_secs(1)) {
            call call_host(HostRequest::new(&WriteChunk { id })) at server;
        }
        assert server.(self.host.calls.is_empty());
    }
}

fn create_server() -> Scenario {
    Scenario::new("chunks").add_nodes(nodes::server(), 1)
}

fn create_scenario(request: impl pavane::Call) -> Scenario {
    create_server()
        .add_request("server", request)
        .set_host_results(|_: &WriteChunk| vec![Ok(()), Err("disk full".to_owned())])
}

#[test]
fn a_durable_caller_repeats_its_call_after_each_crash() {
    let scenario = create_scenario(store::Request { id: 1 })
        .allow_restarts("server", 2, &[Disk::Intact])
        .expect_response("success", |_: &store::Request, is_stored| *is_stored)
        .expect_response("failure", |_: &store::Request, is_stored| !is_stored);
    let limit_attempts = |limit: usize| {
        let observe = move |ids: &mut Vec<Vec<u8>>, call: &HostCallEvent| {
            ids.push(call.id.clone());
            (ids.len() <= limit && ids[0] == call.id)
                .then_some(())
                .ok_or_else(|| format!("{} attempts", ids.len()))
        };
        scenario.clone().add_event_monitor("attempts", observe)
    };
    assert_passes(describe_system(), limit_attempts(3).require_progress(&[]));
    assert_all_engines_fail(
        describe_system(),
        &limit_attempts(2),
        ViolationKind::Monitor,
    );
}

#[test]
fn each_listed_result_is_explored() {
    let scenario = create_scenario(store::Request { id: 1 }).set_parameter("handles_errors", false);
    assert_all_engines_fail(describe_system(), &scenario, ViolationKind::Panic);
}

#[test]
fn an_interrupted_or_repeated_call_leaves_no_state() {
    let scenario = create_scenario(store_with_deadline::Request { id: 1 }).limit_timeouts(2);
    assert_passes(describe_system(), scenario);
}

#[test]
fn a_call_without_results_fails_the_check() {
    let scenario = create_server().add_request("server", store::Request { id: 1 });
    let text = assert_fails(describe_system(), scenario, ViolationKind::Panic);
    assert!(text.contains("set_host_results"), "{text}");
}

#[test]
fn progress_depends_on_the_listed_results() {
    let scenario = create_scenario(store_until_success::Request { id: 1 }).require_progress(&[]);
    assert_passes(describe_system(), scenario.clone());
    let scenario = scenario.set_host_results(|_: &WriteChunk| vec![Err("disk full".to_owned())]);
    assert_fails(describe_system(), scenario, ViolationKind::Progress);
}

#[test]
fn all_reductions_agree_with_the_oracle_on_a_family_of_callers() {
    let scenario = Scenario::new("chunks")
        .add_nodes(nodes::server(), 2)
        .add_request("server", store::Request { id: 1 })
        .add_request("server", store::Request { id: 2 })
        .set_host_results(|_: &WriteChunk| vec![Ok(()), Err("disk full".to_owned())])
        .allow_restarts("server", 1, &[Disk::Intact])
        .limit_timeouts(1);
    assert_engines_agree(describe_system(), &scenario);
    let report = assert_passes(describe_system(), scenario.clone());
    assert!(!report.to_string().contains("without symmetry"), "{report}");
    assert_passes(describe_system(), scenario.set_engine(Engine::Decoupled));
}

mod replicated {
    use super::{
        HostReply, HostRequest, WriteChunk, assert_engines_agree, assert_passes, call_host,
    };
    use pavane::checker::prelude::*;
    use pavane::prelude::*;

    choreography! {
        protocol ReplicatedChunks;
        use protocol pavane::host::HostCalls;

        role Service { include host: pavane::host::HostCaller, durable stored_count: Cell<u64> }
        role Log {}

        node service { Log, replicated Service }

        durable on request store(id: u64) at service: Service {
            let reply: HostReply = call call_host(HostRequest::new(&WriteChunk { id })) at service;
            service.{ *self.stored_count += u64::from(reply.decode_output::<WriteChunk>().is_ok()); }
            assert service.(*self.stored_count == 1);
        }
    }

    #[test]
    fn a_new_leader_repeats_the_call_and_takes_one_result() {
        let scenario = Scenario::new("chunks")
            .add_nodes(nodes::service(), 1)
            .run_unreplicated("service")
            .allow_restarts("service", 2, &[Disk::Intact])
            .add_request("service", store::Request { id: 1 })
            .set_host_results(|_: &WriteChunk| vec![Ok(())]);
        assert_engines_agree(describe_system(), &scenario);
        assert_passes(describe_system(), scenario);
    }
}
