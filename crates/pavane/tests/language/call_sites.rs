//! The callees of two versions of a caller never take each other's messages.

use crate::case::Peer;
use crate::cluster::{ABANDON_TIMEOUT, Cluster};
use pavane::{NodeKind, System};

macro_rules! define_build {
    ($name:ident { $($body:tt)* }) => {
        mod $name {
            use crate::case::*;

            choreography! {
                protocol Mirror;
                use role crate::case::Peer;
                node peer { Peer }

                procedure add_digit(digit: u32) at a: Peer with b: Peer(weight: u32) {
                    a.(digit) -> b.digit: u32;
                    b.{ self.value += digit * weight; }
                }

                procedure add_digits() at a: Peer with b: Peer { $($body)* }

                on request run() at a: Peer {
                    let b: Peer = a.(get_peer(context, 1));
                    call add_digits() at a with b;
                }

                durable on request run_durably() at a: Peer {
                    let b: Peer = a.(get_peer(context, 1));
                    call add_digits() at a with b;
                }
            }
        }
    };
}

define_build!(original { call add_digit(4) at a with b(10); call add_digit(2) at a with b(1); });
define_build!(exchanged { call add_digit(2) at a with b(1); call add_digit(4) at a with b(10); });

/// Returns the value of `b`, which runs `original`, after `request` to a node of another build.
fn run_request(system: System, kind: NodeKind, request: impl pavane::Call) -> u32 {
    let mut cluster = Cluster::start(original::describe_system(), original::nodes::peer(), 2);
    cluster.nodes[0] = Cluster::start(system, kind, 2).nodes.remove(0);
    cluster.send_request(0, request);
    cluster.run_for(ABANDON_TIMEOUT * 4);
    assert_eq!(cluster.count_frames(), [0, 0]);
    cluster.nodes[1].get_role::<Peer>().unwrap().value
}

macro_rules! run_build {
    ($build:ident, $request:ident) => {
        run_request(
            $build::describe_system(),
            $build::nodes::peer(),
            $build::$request::Request {},
        )
    };
}

#[test]
fn volatile_calls_of_another_version_have_no_effect() {
    assert_eq!(
        [run_build!(original, run), run_build!(exchanged, run)],
        [42, 0]
    );
}

#[test]
fn durable_calls_of_another_version_have_no_effect() {
    let values = [
        run_build!(original, run_durably),
        run_build!(exchanged, run_durably),
    ];
    assert_eq!(values, [42, 0]);
}
