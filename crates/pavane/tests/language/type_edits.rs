//! An edit of a type is refused if it changes the meaning of a stored frame.

use crate::cluster::{Cluster, Log};

macro_rules! define_type_readers {
    ($($header:tt)*) => {
        choreography! {
            $($header)*
            role Worker { has_succeeded: bool, durable disks: Table<u8, StoredDisk> }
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

            durable on request resize_disk(size: u16) at a: Worker {
                a.{ self.disks.insert(0, StoredDisk { medium: Medium::Tape, size: 7 }); }
                sleep a.(Duration::from_secs(1));
                a.{
                    let expected = StoredDisk { medium: Medium::default(), size: size as DiskSize };
                    self.has_succeeded = self.disks[&0] == expected;
                }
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

mod declared;
mod edited;
mod extended;
mod logged_defaults;
mod original;

fn store_frame(request: impl pavane::Call) -> Vec<Log> {
    let mut cluster = Cluster::start(original::describe_system(), original::nodes::worker(), 1);
    cluster.send_request(0, request);
    cluster.logs
}

fn assert_meaning_is_kept(item_name: &str, request: impl pavane::Call) {
    let error = edited::resume_frame(store_frame(request)).expect_err("the build must refuse");
    assert!(error.to_string().contains(item_name), "{error}");
}

fn store_each_frame() -> [Vec<Log>; 6] {
    [
        store_frame(original::resize_disk::Request { size: 7 }),
        store_frame(original::read_default::Request { verdict: None }),
        store_frame(original::cast_to_alias::Request { code: 257 }),
        store_frame(original::compare_variants::Request { is_committed: true }),
        store_frame(original::compare_fields::Request { term: 2, rank: 0 }),
        store_frame(original::compare_priority::Request {
            priority: original::Priority(9),
        }),
    ]
}

#[test]
fn unedited_types_keep_the_meaning_of_a_stored_frame() {
    for logs in store_each_frame() {
        assert!(original::resume_frame(logs).unwrap());
    }
}

#[test]
fn added_variants_and_the_edits_of_stored_types_need_no_attribute() {
    for logs in store_each_frame() {
        assert!(extended::resume_frame(logs).unwrap());
    }
}

#[test]
fn the_attributes_from_the_refusals_resume_a_stored_frame() {
    for logs in store_each_frame() {
        declared::resume_frame(logs).expect("the attributes must accept the frame");
    }
}

#[test]
fn a_moved_default_attribute_keeps_the_meaning_of_a_stored_frame() {
    assert_meaning_is_kept(
        "default Verdict::Accept",
        original::read_default::Request { verdict: None },
    );
}

#[test]
fn a_widened_alias_keeps_the_meaning_of_a_stored_frame() {
    assert_meaning_is_kept(
        "range of Slot",
        original::cast_to_alias::Request { code: 257 },
    );
}

#[test]
fn a_reordering_of_variants_keeps_the_meaning_of_a_stored_frame() {
    assert_meaning_is_kept(
        "order of Phase",
        original::compare_variants::Request { is_committed: true },
    );
}

#[test]
fn a_reordering_of_fields_keeps_the_meaning_of_a_stored_frame() {
    assert_meaning_is_kept(
        "order of Ballot",
        original::compare_fields::Request { term: 2, rank: 0 },
    );
}

#[test]
fn an_operator_from_a_macro_keeps_the_meaning_of_a_stored_frame() {
    assert_meaning_is_kept(
        "traits of Priority",
        original::compare_priority::Request {
            priority: original::Priority(9),
        },
    );
}
