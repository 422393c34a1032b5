//! Valid identifiers that generated code could confuse.

#![allow(non_upper_case_globals)]

use crate::case::*;
use crate::cluster::Cluster;

const value: u32 = 1;
const message: u32 = 10;
const result: u32 = 100;

fn server(number: u32) -> u32 {
    number + 1000
}

fn total(number: u32) -> u32 {
    number + 10_000
}

choreography! {
    protocol Identifiers;
    use role crate::case::Peer;
    node peer { Peer }

    procedure phase1() -> u32 at a: Peer { return a.(value); }
    procedure phase_1() -> u32 at a: Peer { return a.(message); }

    on request run() -> u32 at server: Peer when (server(0) > 0) {
        let first: u32 = call phase1() at server;
        let second: u32 = call phase_1() at server key (value);
        let other: Peer = server.(server);
        let _ = server.(server);
        server.(server(first + second + result)) -> other.sum: u32;
        scope other.(true) {
            let total: u32 = other.(sum);
            other.{ self.value = total; }
        }
        other.(Some(total(self.value)).map(total))? -> server.sum: u32;
        return server.(sum);
    }
}

#[test]
fn items_may_have_the_identifiers_of_names_and_of_ended_variables() {
    let mut cluster = Cluster::start(describe_system(), nodes::peer(), 1);
    cluster.send_request(0, run::Request {});
    cluster.deliver_messages(|_| true);
    assert_eq!(cluster.responses, [Ok(pavane::encode(&21_111_u32).into())]);
}

#[allow(clippy::upper_case_acronyms)]
mod capitals {
    use crate::case::*;
    use Token::EOF;

    #[derive(PartialEq)]
    enum Token<T> {
        EOF,
        Number(T),
    }

    struct ID<T>(T);

    macro_rules! define_constant {
        ($name:ident) => {
            const $name: u32 = 1;
        };
    }

    choreography! {
        protocol Capitals;
        use role crate::case::Peer;
        node peer { Peer }

        procedure get(number: u32) -> u32 at a: Peer {
            let id: u32 = a.([number].map(ID)[0].0 + u32::from(Token::Number(number) == EOF));
            return a.({ define_constant!(LOCAL); id + LOCAL });
        }

        #[allow(non_local_definitions)]
        on request run() -> u32 at a: Peer {
            a.{ impl ID<u32> { const FIRST: u32 = 4; } }
            let number: u32 = call get(ID::FIRST) at a key (0);
            return a.(number);
        }
    }
}

#[test]
fn generic_constructors_in_capitals_and_items_in_local_code_compile() {
    let mut cluster = Cluster::start(capitals::describe_system(), capitals::nodes::peer(), 1);
    cluster.send_request(0, capitals::run::Request {});
    assert_eq!(cluster.responses, [Ok(pavane::encode(&5_u32).into())]);
}

#[test]
fn a_variable_can_have_the_identifier_of_a_generated_field() {
    define_case!(case {
        let required_counts: usize = a.(1);
        let name_of_group: usize = a.(2);
        let loop_0_index: usize = a.(3);
        let block_1_result: usize = a.(4);
        loop {
            let group: [Peer] = a.(list_peers(context, &[1]));
            group.(()) -> a._: () until count(1);
            if a.(self.value == 0) { break; }
        }
        par { yield a; } and { yield b; }
        emit a.(required_counts + name_of_group + loop_0_index + block_1_result);
    });
    case::create_explorer().assert_outcomes(&["a:10"]);
}

#[test]
fn a_condition_can_begin_with_a_struct_expression() {
    define_case!(case {
        scope a.(std::ops::Range { start: 0, end: 1 }.contains(&self.value)) { yield a; }
        a.(1) -> b.x: u32 when (std::ops::Range { start: 0, end: 2 }.contains(&x));
        emit b.(x);
    });
    case::create_explorer().assert_outcomes(&["b:1"]);
}
