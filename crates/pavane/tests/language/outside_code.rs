//! A build whose functions or constants would read a stored value differently refuses that value.

use crate::cluster::{Cluster, Log};

/// Defines a build whose code outside the block depends on `$code`.
macro_rules! define_build {
    ($name:ident, $code:literal) => {
        mod $name {
            use pavane::prelude::*;

            const CODE: u64 = $code;

            choreography! {
                protocol Bank;
                role Server { has_committed: bool }
                node server { Server }

                durable on request commit() at server: Server {
                    let decision: u64 = server.(CODE);
                    sleep server.(Duration::from_secs(1));
                    if server.(decision == CODE) { server.{ self.has_committed = true; } }
                }
            }
        }
    };
}

define_build!(old, 1);
define_build!(new, 2);

#[test]
fn an_edit_outside_the_block_keeps_the_meaning_of_a_stored_frame() {
    let mut cluster = Cluster::start(old::describe_system(), old::nodes::server(), 1);
    cluster.send_request(0, old::commit::Request {});
    // A build that refuses the frame would be right too.
    if let Ok(mut cluster) =
        Cluster::recover(new::describe_system(), new::nodes::server(), cluster.logs)
    {
        cluster.advance_time(crate::case::DELAY);
        let server = cluster.nodes[0].get_role::<new::Server>().unwrap();
        assert!(server.has_committed, "the stored decision has changed");
    }
}

macro_rules! define_declaration {
    ($name:ident, $code:literal) => {
        mod $name {
            const CODE: u64 = $code;

            pavane::choreography! {
                protocol Bank;
                role Server { has_committed: bool }
                node server { Server }

                durable on request finish(decision: u64) at server: Server {
                    wait server.(self.has_committed);
                    let commit = server.(CODE);
                    server.{ self.has_committed = decision == commit; }
                }
            }
        }
    };
}

define_declaration!(old_declaration, 1);
define_declaration!(new_declaration, 2);

#[test]
fn an_edited_constant_in_a_later_declaration_refuses_a_stored_frame() {
    use {new_declaration as new, old_declaration as old};
    let mut cluster = Cluster::start(old::describe_system(), old::nodes::server(), 1);
    cluster.send_request(0, old::finish::Request { decision: 1 });
    let result = Cluster::recover(new::describe_system(), new::nodes::server(), cluster.logs);
    let error = result.err().expect("the build must refuse").to_string();
    assert!(error.contains("value of CODE"), "{error}");
}

macro_rules! define_transfer {
    ($name:ident, $first:tt, $second:tt) => {
        mod $name {
            pavane::choreography! {
                protocol Bank;
                role Server { balance: i64 }
                node server { Server }

                durable on request transfer(amount: i64) at a: Server {
                    let b: Server = a.(context.get_member());
                    a.{ self.balance $first amount; }
                    a.(amount) -> b.amount: i64;
                    b.{ self.balance $second amount; }
                }
            }
        }
    };
}

define_transfer!(payment, -=, +=);
define_transfer!(refund, +=, -=);

#[test]
fn exchanged_blocks_of_two_names_refuse_a_stored_message() {
    let mut cluster = Cluster::start(payment::describe_system(), payment::nodes::server(), 1);
    cluster.send_request(0, payment::transfer::Request { amount: 10 });
    let result = Cluster::recover(
        refund::describe_system(),
        refund::nodes::server(),
        cluster.logs,
    );
    let error = result.err().expect("the build must refuse").to_string();
    assert!(error.contains(r#"("procedure transfer", from"#), "{error}");
}

macro_rules! define_local_block {
    ($name:ident, $code:literal) => {
        mod $name {
            pavane::choreography! {
                protocol Bank;
                role Server { has_committed: bool }
                node server { Server }

                durable on request finish(decision: u64) at server: Server {
                    wait server.(self.has_committed);
                    call forward(decision) at server;
                }

                procedure forward(decision: u64) at server: Server { spawn apply(decision) at server; }

                procedure apply(decision: u64) at server: Server {
                    server.{ self.has_committed = decision == $code; }
                }
            }
        }
    };
}

define_local_block!(old_block, 1);
define_local_block!(new_block, 2);

#[test]
fn an_edit_of_local_code_in_a_later_callee_refuses_a_stored_frame() {
    let mut cluster = Cluster::start(old_block::describe_system(), old_block::nodes::server(), 1);
    cluster.send_request(0, old_block::finish::Request { decision: 1 });
    let result = Cluster::recover(
        new_block::describe_system(),
        new_block::nodes::server(),
        cluster.logs,
    );
    let error = result.err().expect("the build must refuse").to_string();
    assert!(error.contains(r#"("procedure apply", from"#), "{error}");
}

macro_rules! define_decisions {
    ($($header:tt)*) => {
        choreography! {
            $($header)*
            role Server[] { has_committed: bool }
            node server { Server }

            durable procedure finish(code: u8) at a: Server {
                sleep a.(get_delay());
                let b: Server = a.(Member::from_node(1));
                a.(code) -> b.code: u8;
                b.{ self.has_committed = is_commit_code(code); }
            }

            on request commit() at a: Server { spawn finish(get_commit_code()) at a; }
        }
    };
}

macro_rules! define_comparison {
    ($($header:tt)*) => {
        choreography! {
            $($header)*
            role Server { has_committed: bool }
            node server { Server }

            durable on request finish(decision: u64) at server: Server {
                sleep server.(Duration::from_secs(1));
                if server.(Commit == decision) { server.{ self.has_committed = true; } }
            }
        }
    };
}

mod exchanged;
mod exchanged_operator;
mod original;
mod original_operator;
mod reformatted;
mod repaired;

macro_rules! recover_build {
    ($build:ident, $logs:expr) => {
        Cluster::recover($build::describe_system(), $build::nodes::server(), $logs)
    };
}

/// Returns whether `$build` commits after it has recovered `$logs`.
macro_rules! finish_commit {
    ($build:ident, $logs:expr) => {
        recover_build!($build, $logs).map(|mut cluster| {
            cluster.run_for(3 * crate::case::DELAY);
            let server = cluster.nodes[1].get_role::<$build::Server>().unwrap();
            server.has_committed
        })
    };
}

fn start_commit() -> Cluster {
    let mut cluster = recover_build!(original, vec![Log::new(); 2]).unwrap();
    cluster.send_request(0, original::commit::Request {});
    cluster
}

#[test]
fn an_edited_function_refuses_a_frame_and_an_unacknowledged_message() {
    let mut cluster = start_commit();
    for frame_count in [1, 0] {
        assert_eq!(cluster.count_frames(), [frame_count, 0]);
        let result = finish_commit!(exchanged, cluster.logs.clone());
        let error = result.expect_err("the build must refuse").to_string();
        assert!(
            error.contains("`Decisions::finish`") && error.contains(r#"("get_commit_code", from"#),
            "{error}"
        );
        cluster.advance_time(crate::case::DELAY);
    }
}

#[test]
fn an_edited_function_runs_once_the_instances_have_ended() {
    let mut cluster = start_commit();
    cluster.run_for(3 * crate::case::DELAY);
    let mut cluster = recover_build!(exchanged, cluster.logs).unwrap();
    cluster.send_request(0, exchanged::commit::Request {});
    assert!(finish_commit!(original, cluster.logs.clone()).is_err());
    assert!(finish_commit!(exchanged, cluster.logs).unwrap());
}

#[test]
fn comments_and_durations_keep_a_stored_frame() {
    assert!(finish_commit!(reformatted, start_commit().logs).unwrap());
}

#[test]
fn a_compatible_edit_resumes_a_frame_and_can_be_rolled_back() {
    assert!(finish_commit!(repaired, start_commit().logs).unwrap());
    let mut cluster = recover_build!(repaired, vec![Log::new(); 2]).unwrap();
    cluster.send_request(0, repaired::commit::Request {});
    assert!(finish_commit!(original, cluster.logs).unwrap());
}

/// Returns whether `$build` reads the decision in `$logs` as a commit.
macro_rules! compare_decision {
    ($build:ident, $logs:expr) => {
        recover_build!($build, $logs).map(|mut cluster| {
            cluster.advance_time(crate::case::DELAY);
            let server = cluster.nodes[0].get_role::<$build::Server>().unwrap();
            server.has_committed
        })
    };
}

#[test]
fn an_edited_operator_refuses_a_stored_frame() {
    let mut cluster = recover_build!(original_operator, vec![Log::new()]).unwrap();
    cluster.send_request(0, original_operator::finish::Request { decision: 1 });
    assert!(compare_decision!(original_operator, cluster.logs.clone()).unwrap());
    let result = compare_decision!(exchanged_operator, cluster.logs);
    let error = result.expect_err("the build must refuse").to_string();
    assert!(error.contains("<Commit as PartialEq<u64>>::eq"), "{error}");
}
