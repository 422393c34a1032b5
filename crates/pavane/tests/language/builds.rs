//! Only the build that stored an instance resumes it, or one that is declared compatible with that build.

use crate::cluster::{Cluster, Log};
use pavane::runtime::BuildIdentity;

/// Defines a build that differs from the others only in `$code`, outside its block.
macro_rules! define_build {
    ($name:ident, $code:literal) => {
        mod $name {
            use super::{BuildIdentity, Cluster, Log};
            use pavane::prelude::*;

            fn get_commit_code() -> u8 {
                $code
            }

            choreography! {
                protocol Decisions;
                role Server[] { has_committed: bool }
                node server { Server }

                durable procedure finish(code: u8) at a: Server {
                    sleep a.(Duration::from_secs(1));
                    let b: Server = a.(Member::from_node(1));
                    a.(code) -> b.code: u8;
                    b.{ self.has_committed = code == get_commit_code(); }
                }

                on request commit() at a: Server { spawn finish(get_commit_code()) at a; }
            }

            pub fn recover_cluster(
                compatible_ids: &[&str],
                logs: Vec<Log>,
            ) -> std::io::Result<Cluster> {
                let build = BuildIdentity::new(stringify!($name), compatible_ids.iter().copied());
                Cluster::recover(describe_system().with_build(build), nodes::server(), logs)
            }

            /// Returns whether the instance in `logs` commits.
            pub fn finish_commit(compatible_ids: &[&str], logs: Vec<Log>) -> std::io::Result<bool> {
                let mut cluster = recover_cluster(compatible_ids, logs)?;
                cluster.run_for(3 * crate::case::DELAY);
                Ok(cluster.nodes[1].get_role::<Server>().unwrap().has_committed)
            }
        }
    };
}

define_build!(original, 1);
define_build!(repaired, 1);
define_build!(exchanged, 0);

fn start_commit(recovered: std::io::Result<Cluster>) -> Cluster {
    let mut cluster = recovered.unwrap();
    cluster.send_request(0, original::commit::Request {});
    cluster
}

fn start_original_commit() -> Cluster {
    start_commit(original::recover_cluster(&[], vec![Log::new(); 2]))
}

#[test]
fn another_build_refuses_a_frame_and_an_unacknowledged_message() {
    let mut cluster = start_original_commit();
    for frame_count in [1, 0] {
        assert_eq!(cluster.count_frames(), [frame_count, 0]);
        let result = exchanged::finish_commit(&["repaired", "unknown"], cluster.logs.clone());
        let error = result.expect_err("the build must refuse").to_string();
        assert!(
            error.contains("`Decisions::finish`") && error.contains(r#"["original", "exchanged"]"#),
            "{error}"
        );
        assert!(original::finish_commit(&[], cluster.logs.clone()).unwrap());
        cluster.advance_time(crate::case::DELAY);
    }
}

#[test]
fn another_build_starts_once_the_instances_have_ended() {
    let mut cluster = start_original_commit();
    cluster.run_for(3 * crate::case::DELAY);
    let cluster = start_commit(exchanged::recover_cluster(&[], cluster.logs));
    assert!(original::finish_commit(&[], cluster.logs.clone()).is_err());
    assert!(exchanged::finish_commit(&[], cluster.logs).unwrap());
}

#[test]
fn a_declared_pair_resumes_a_frame_and_can_be_rolled_back() {
    assert!(repaired::finish_commit(&["original"], start_original_commit().logs).unwrap());
    let cluster = start_commit(repaired::recover_cluster(
        &["original"],
        vec![Log::new(); 2],
    ));
    assert!(original::finish_commit(&[], cluster.logs).unwrap());
}

#[test]
fn a_resumed_frame_belongs_to_the_build_that_resumed_it() {
    let logs = repaired::recover_cluster(&["original"], start_original_commit().logs)
        .unwrap()
        .logs;
    assert!(exchanged::recover_cluster(&["original"], logs.clone()).is_err());
    assert!(exchanged::recover_cluster(&["repaired"], logs).is_ok());
}

mod upgraded {
    use pavane::prelude::*;

    /// Version 0.4.0 wrote the same log for `finish(1)`, whatever this function was.
    fn is_commit_code(code: u8) -> bool {
        code == 1
    }

    choreography! {
        protocol Bank;
        role Server { has_committed: bool }
        node server { Server }

        durable on request finish(code: u8) at server: Server {
            sleep server.(Duration::from_secs(1));
            server.{ self.has_committed = is_commit_code(code); }
        }
    }
}

#[test]
fn a_frame_of_0_4_0_resumes_only_after_a_declaration() {
    let logs: Vec<Log> = pavane::decode(include_bytes!("decision_0.4.0.bin")).unwrap();
    let (system, kind) = (upgraded::describe_system(), upgraded::nodes::server());
    let result = Cluster::recover(
        system.with_build(system.get_build()),
        kind.clone(),
        logs.clone(),
    );
    let error = result.err().expect("the build must refuse").to_string();
    assert!(
        error.contains(r#"compatible-builds = [["unknown", "#),
        "{error}"
    );

    let system = system.with_build(BuildIdentity::new("upgraded", ["unknown"]));
    let mut cluster = Cluster::recover(system, kind, logs).unwrap();
    cluster.advance_time(crate::case::DELAY);
    assert!(
        cluster.nodes[0]
            .get_role::<upgraded::Server>()
            .unwrap()
            .has_committed
    );
}
