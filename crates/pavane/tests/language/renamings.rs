//! A renaming needs no attribute, and hides no edit of the code that reads a stored frame.

use crate::cluster::{Cluster, Log};

/// Defines a build from its `protocol` and `role` items.
macro_rules! define_policy_reader {
    ($($items:tt)*) => {
        choreography! {
            $($items)*
            node judge { Judge }

            durable on request finish(decision: u8) at judge: Judge {
                sleep judge.(Duration::from_secs(1));
                judge.{ self.has_committed = self.policy.is_commit(decision); }
            }
        }

        /// Runs the frame in `logs` to its end, and returns `has_committed`.
        pub fn resume_frame(logs: Vec<super::Log>) -> Result<bool, String> {
            let result = super::Cluster::recover(describe_system(), nodes::judge(), logs);
            let mut cluster = result.map_err(|error| error.to_string())?;
            assert_eq!(cluster.count_frames(), [1]);
            cluster.advance_time(Duration::from_secs(1));
            Ok(cluster.nodes[0].get_role::<Judge>().unwrap().has_committed)
        }
    };
}

declare_isolated_modules!(declared, edited, original, renamed);

fn store_commit() -> Vec<Log> {
    let mut cluster = Cluster::start(original::describe_system(), original::nodes::judge(), 1);
    cluster.send_request(0, original::finish::Request { decision: 1 });
    cluster.logs
}

#[test]
fn a_renamed_type_resumes_a_stored_frame() {
    assert_eq!(renamed::resume_frame(store_commit()), Ok(true));
}

#[test]
fn an_edited_method_of_a_renamed_type_refuses_a_stored_frame() {
    let error = edited::resume_frame(store_commit()).expect_err("the build must refuse");
    let names = "Policy::is_commit => CommitRule::is_commit";
    assert!(error.contains(names), "{error}");
}

#[test]
fn the_attributes_for_a_renamed_type_resume_a_frame_and_allow_a_rollback() {
    assert_eq!(declared::resume_frame(store_commit()), Ok(true));
    let mut cluster = Cluster::start(declared::describe_system(), declared::nodes::judge(), 1);
    cluster.send_request(0, declared::finish::Request { decision: 1 });
    assert_eq!(original::resume_frame(cluster.logs), Ok(true));
}

/// Defines a build whose callee belongs to `$protocol`, and reads `$commit_code` as a commit.
macro_rules! define_callee {
    ($name:ident, $protocol:ident, $commit_code:literal, $emitted_code:literal) => {
        mod $name {
            use pavane::prelude::*;

            pub mod ledger {
                pavane::choreography! {
                    protocol $protocol;
                    role Clerk { has_committed: bool }

                    procedure apply(decision: u8) at clerk: Clerk {
                        clerk.{ self.has_committed = decision == $commit_code; }
                    }
                }
            }

            choreography! {
                protocol Decisions;
                use protocol self::ledger::$protocol;
                use role self::ledger::Clerk;
                node clerk { Clerk }

                durable on request finish(decision: u8) at clerk: Clerk {
                    sleep clerk.(Duration::from_secs(1));
                    call ledger::apply(decision) at clerk;
                    emit clerk.(decision == $emitted_code);
                }
            }

            pub fn find_refusal(logs: Vec<super::Log>) -> Option<String> {
                let result = super::Cluster::recover(describe_system(), nodes::clerk(), logs);
                Some(result.err()?.to_string())
            }
        }
    };
}

define_callee!(original_callee, Ledger, 1, 1);
define_callee!(renamed_callee, Accounts, 1, 1);
define_callee!(edited_callee, Accounts, 2, 1);
define_callee!(edited_event, Ledger, 1, 2);

fn store_caller() -> Vec<Log> {
    use original_callee::{describe_system, finish, nodes};
    let mut cluster = Cluster::start(describe_system(), nodes::clerk(), 1);
    cluster.send_request(0, finish::Request { decision: 1 });
    cluster.logs
}

#[test]
fn an_edited_callee_of_a_renamed_protocol_refuses_a_stored_frame() {
    assert_eq!(original_callee::find_refusal(store_caller()), None);
    assert_eq!(renamed_callee::find_refusal(store_caller()), None);
    let error = edited_callee::find_refusal(store_caller()).expect("the build must refuse");
    assert!(error.contains("=> callee Accounts::apply"), "{error}");
}

#[test]
fn an_edited_emit_refuses_a_stored_frame() {
    let error = edited_event::find_refusal(store_caller()).expect("the build must refuse");
    assert!(error.contains(r#"("procedure finish", from"#), "{error}");
}
