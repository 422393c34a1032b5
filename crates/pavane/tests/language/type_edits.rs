//! Open bugs in the comparison of edited types. The `should_panic` tests state the right behaviour.

use crate::cluster::{Cluster, Log};

macro_rules! define_type_readers {
    ($($header:tt)*) => {
        choreography! {
            $($header)*
            role Worker { has_succeeded: bool }
            node worker { Worker }

            durable on request read_default(verdict: Option<Verdict>) at a: Worker {
                sleep a.(Duration::from_secs(1));
                a.{ self.has_succeeded = verdict.unwrap_or_default() == Verdict::Accept; }
            }

            durable on request cast_to_alias(code: u32) at a: Worker {
                sleep a.(Duration::from_secs(1));
                a.{ self.has_succeeded = code as Slot == 1; }
            }

            durable on request compare_variants(is_committed: bool) at a: Worker {
                sleep a.(Duration::from_secs(1));
                a.{
                    let phase = if is_committed { Phase::Committed } else { Phase::Prepared };
                    self.has_succeeded = phase > Phase::Prepared;
                }
            }

            durable on request compare_fields(term: u8, rank: u8) at a: Worker {
                sleep a.(Duration::from_secs(1));
                a.{ self.has_succeeded = Ballot { term, rank } > Ballot { term: 1, rank: 5 }; }
            }

            durable on request compare_priority(priority: Priority) at a: Worker {
                sleep a.(Duration::from_secs(1));
                a.{ self.has_succeeded = priority > Priority(5); }
            }
        }

        /// Runs the frame in `logs` to its end, and returns `has_succeeded`.
        pub fn resume_frame(logs: Vec<super::Log>) -> std::io::Result<bool> {
            let mut cluster = super::Cluster::recover(describe_system(), nodes::worker(), logs)?;
            assert_eq!(cluster.count_frames(), [1]);
            cluster.advance_time(Duration::from_secs(1));
            assert_eq!(cluster.count_frames(), [0]);
            Ok(cluster.nodes[0].get_role::<Worker>().unwrap().has_succeeded)
        }
    };
}

mod edited;
mod original;

fn store_frame(request: impl pavane::Call) -> Vec<Log> {
    let mut cluster = Cluster::start(original::describe_system(), original::nodes::worker(), 1);
    cluster.send_request(0, request);
    cluster.logs
}

fn assert_meaning_is_kept(request: impl pavane::Call) {
    // A build that refuses the frame would be right too.
    let has_succeeded = edited::resume_frame(store_frame(request)).unwrap_or(true);
    assert!(has_succeeded, "the stored decision has changed");
}

#[test]
fn unedited_types_keep_the_meaning_of_a_stored_frame() {
    for logs in [
        store_frame(original::read_default::Request { verdict: None }),
        store_frame(original::cast_to_alias::Request { code: 257 }),
        store_frame(original::compare_variants::Request { is_committed: true }),
        store_frame(original::compare_fields::Request { term: 2, rank: 0 }),
        store_frame(original::compare_priority::Request {
            priority: original::Priority(9),
        }),
    ] {
        assert!(original::resume_frame(logs).unwrap());
    }
}

#[test]
#[should_panic(expected = "the stored decision has changed")]
fn a_moved_default_attribute_keeps_the_meaning_of_a_stored_frame() {
    assert_meaning_is_kept(original::read_default::Request { verdict: None });
}

#[test]
#[should_panic(expected = "the stored decision has changed")]
fn a_widened_alias_keeps_the_meaning_of_a_stored_frame() {
    assert_meaning_is_kept(original::cast_to_alias::Request { code: 257 });
}

#[test]
#[should_panic(expected = "the stored decision has changed")]
fn a_reordering_of_variants_keeps_the_meaning_of_a_stored_frame() {
    assert_meaning_is_kept(original::compare_variants::Request { is_committed: true });
}

#[test]
#[should_panic(expected = "the stored decision has changed")]
fn a_reordering_of_fields_keeps_the_meaning_of_a_stored_frame() {
    assert_meaning_is_kept(original::compare_fields::Request { term: 2, rank: 0 });
}

#[test]
#[should_panic(expected = "the stored decision has changed")]
fn an_operator_from_a_macro_keeps_the_meaning_of_a_stored_frame() {
    assert_meaning_is_kept(original::compare_priority::Request {
        priority: original::Priority(9),
    });
}
