//! Roles, triggers, and protocols that use each other.

use crate::case::*;
use pavane::__private::{Call, Protocol, Setup};

mod counter {
    use crate::case::*;
    choreography! {
        protocol Counting;

        role Counter[] {
            count: u32 = 40,
            parameter step: u32 = 2,
        }

        procedure increment() -> u32 at caller: Counter with keeper: Counter {
            keeper.{ self.count += self.step; }
            keeper.(self.count) -> caller.count: u32;
            return caller.(count);
        }

        on condition report at keeper: Counter when (self.count == 42) {
            keeper.{ self.count += 1; }
            emit keeper.(self.count);
        }
    }
}

#[test]
fn a_role_runs_the_procedures_of_the_roles_that_it_includes() {
    mod case {
        use crate::case::*;
        use crate::items::counter::{self, Counter};
        choreography! {
            protocol Case;
            use protocol counter::Counting;

            role Host[ordered] { include counter: Counter }
            node host { Host }

            on request run() -> (u32, u32) at a: Host {
                let b: Counter = a.(context.get_member_at::<Host>(1));
                let count: u32 = call counter::increment() at a with b;
                return a.((count, self.counter.count));
            }
        }
    }
    Explorer::new(case::describe_system(), case::nodes::host(), 2)
        .add_request(case::run::Request {})
        .assert_outcomes(&["a:returns((42, 40)) b:43"]);
}

#[test]
fn a_node_kind_holds_only_the_parts_of_its_roles() {
    mod case {
        use crate::case::*;
        choreography! {
            protocol Case;
            role Client {}
            role Server {}
            node client { Client }
            node server { Server }

            on start greet at client: Client {
                let server: Server = client.(context.get_single_member::<Server>());
                client.(()) -> server._: ();
            }
        }
    }
    assert_eq!(case::describe_system().kinds.len(), 2);
    for kind in [case::nodes::client(), case::nodes::server()] {
        assert_eq!(
            Vec::from_iter(kind.list_parts().map(|part| part.name)),
            [kind.name]
        );
    }
}

#[test]
fn timers_start_their_procedures_while_the_guard_holds() {
    mod case {
        use crate::case::*;
        choreography! {
            protocol Case;
            role Clock { alarm: Timer, deadlines: Timers<u32>, has_rung: bool }
            node clock { Clock }

            on start set_timers at clock: Clock {
                clock.{
                    self.alarm.set(DELAY, context);
                    self.deadlines.set(7, DELAY, context);
                }
            }

            on timer ring at clock: Clock from self.alarm {
                clock.{ self.has_rung = true; }
                emit clock.(0);
            }

            on timer expire(key: u32) at clock: Clock from self.deadlines when (self.has_rung) {
                emit clock.(key);
            }

            on timer tick at clock: Clock every (DELAY) when (self.has_rung) {
                emit clock.(1);
            }
        }
    }
    let faults = Faults {
        timer_count: 3,
        ..Faults::default()
    };
    Explorer::new(case::describe_system(), case::nodes::clock(), 1)
        .allow_faults(faults)
        .assert_outcomes(&["a:0 a:1 a:1", "a:0 a:1 a:7", "a:0 a:7 a:1"]);
}

#[test]
fn a_request_is_refused_by_its_limit_or_its_body() {
    mod case {
        use crate::case::*;

        #[pavane::data(json)]
        pub struct Request(pub u32);

        choreography! {
            protocol Case;
            use role crate::case::Peer;
            node peer { Peer }

            on request run(#[serde(default)] note: String, mut request: Request) -> u32 at a: Peer limit (1) {
                if a.(request.0 == 0) { refuse a.(Refusal::new(RefusalKind::Invalid, note)); }
                yield a;
                a.{ request.0 += 1; }
                return a.(request.0);
            }
        }
    }
    let parse_request = |json| serde_json::from_str::<case::run::Request>(json).unwrap();
    Explorer::new(case::describe_system(), case::nodes::peer(), 1)
        .add_request(parse_request(r#"{"request": 1}"#))
        .add_request(parse_request(r#"{"request": 0, "note": "zero"}"#))
        .assert_outcomes(&[
            "a:returns(2) a:refuses(Invalid)",
            "a:refuses(Overloaded) a:returns(2)",
        ]);
    assert_eq!(case::run::Request::NAME, "run");
    let misspelled = serde_json::from_str::<case::run::Request>(r#"{"request": 1, "notes": ""}"#);
    assert!(
        misspelled
            .unwrap_err()
            .to_string()
            .contains("unknown field `notes`")
    );
}

#[test]
fn a_protocol_embeds_its_projection() {
    let projection: serde_json::Value =
        serde_json::from_str(counter::Counting::INFO.projection_json).unwrap();
    let program = projection["roles"][0]["program"].as_str().unwrap();
    assert!(program.contains("send count#0 to caller"), "{program}");
}

#[test]
fn a_keyed_timer_counts_from_input_that_was_read_after_the_clock() {
    mod case {
        use crate::case::*;
        choreography! {
            protocol Case;
            role Clock { deadlines: Timers<u32>, has_expired: bool }
            node clock { Clock }

            on request renew() -> bool at clock: Clock {
                clock.{ self.deadlines.set(7, Duration::from_millis(100), context); }
                return clock.(self.has_expired);
            }

            on timer expire(key: u32) at clock: Clock from self.deadlines {
                clock.{ self.has_expired = key == 7; }
            }
        }
    }
    use std::time::Duration;
    let mut cluster =
        crate::cluster::Cluster::start(case::describe_system(), case::nodes::clock(), 1);
    cluster.nodes[0].configure(Setup::Clock(Box::new(|| Duration::from_millis(60))));
    for elapsed_ms in [0, 159, 101] {
        cluster.advance_time(Duration::from_millis(elapsed_ms));
        cluster.send_request(0, case::renew::Request {});
    }
    let results = cluster
        .responses
        .into_iter()
        .map(|result| result.unwrap()[0] == 1);
    assert_eq!(Vec::from_iter(results), [false, false, true]);
}
