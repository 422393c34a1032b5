//! Valid parameters and local code that generated code must not break.

use crate::cluster::Cluster;

#[test]
fn a_parameter_can_have_each_integer_type_and_that_of_a_variable() {
    mod case {
        use pavane::prelude::*;
        choreography! {
            protocol Case;
            role Peer {
                parameter first: u128 = 1 << 100,
                parameter second: i128 = -1,
                parameter third: i8 = 1,
                parameter fourth: i16 = 1,
                parameter fifth: isize = 1,
                parameter port: u16 = 631,
            }
            node peer { Peer }

            on request run() -> bool at a: Peer {
                let port: u16 = a.(self.port);
                yield a;
                return a.(port == 631 && self.first == 1 << 100);
            }
        }
    }
    let mut cluster = Cluster::start(case::describe_system(), case::nodes::peer(), 1);
    cluster.send_request(0, case::run::Request {});
    assert_eq!(cluster.responses, [Ok(pavane::encode(&true).into())]);
}

#[test]
fn self_and_context_resolve_in_a_macro_that_gets_the_name_of_a_procedure() {
    macro_rules! define_counter {
        ($name:ident, $($statements:tt)*) => {
            choreography! {
                protocol Case;
                role Peer { count: u32 }
                node peer { Peer }

                on request $name() -> u32 at a: Peer when (self.count == 0) {
                    a.{ self.count += 1; $($statements)* }
                    a.{ assert_eq!(self.count, 11, "{:?}", context.get_member()); }
                    return a.(self.count);
                }
            }
        };
    }
    mod case {
        use pavane::prelude::*;
        define_counter!(run, self.count += 10;);
    }
    let mut cluster = Cluster::start(case::describe_system(), case::nodes::peer(), 1);
    cluster.send_request(0, case::run::Request {});
    assert_eq!(cluster.responses, [Ok(pavane::encode(&11_u32).into())]);
}

#[test]
fn a_moved_variable_can_be_assigned_again_in_a_later_step() {
    define_case!(case {
        let mut batch: Vec<u32> = a.(vec![1]);
        let mut total: u32 = a.(0);
        while a.(total < 3) {
            a.{ total += batch.into_iter().sum::<u32>(); }
            yield a;
            if a.(total == 1) {
                a.{ batch = vec![2]; }
            } else {
                yield a;
                a.{ batch = vec![3]; batch.push(4); }
            }
        }
        let last: Vec<u32> = a.(batch);
        yield a;
        a.{ batch = vec![10]; }
        emit a.(total + last.len() as u32 * 100 + batch[0]);
    });
    case::create_explorer().assert_outcomes(&["a:213"]);
}

/// Version 0.6.0 has stored frames with such a variable.
#[test]
fn a_frame_keeps_a_variable_of_a_copy_alias_that_was_passed_by_value() {
    mod case {
        use pavane::prelude::*;
        type Offset = u64;
        choreography! {
            protocol Case;
            role Peer { offsets: Vec<u64> }
            node peer { Peer }

            durable on request run() at a: Peer {
                let mut offset: Offset = a.(7_654_321);
                a.{ self.offsets.push(offset); }
                sleep a.(Duration::from_secs(1));
                a.{ offset = 1; self.offsets.push(offset); }
            }
        }
    }
    let mut cluster = Cluster::start(case::describe_system(), case::nodes::peer(), 1);
    cluster.send_request(0, case::run::Request {});
    let mut frames = cluster.nodes[0].list_frames();
    assert!(frames.any(|status| format!("{:?}", status.frame).contains("7654321")));
}
