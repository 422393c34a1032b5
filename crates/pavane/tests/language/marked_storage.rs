//! A role stores the fields of its version, and a replicated one changes that through its log.

use crate::cluster::{Cluster, Log};
use crate::marks::{FIRST, call_node, enable_second_version, restart_node, start_node};
use pavane::{NodeKind, System};

/// Defines a build with the attributes of its protocol, the added field of `Row`, the further durable
/// fields, and the code that writes and prints the added fields.
macro_rules! define_build {
    ($name:ident, [$($version:tt)*], [$($field:tt)*], [$($value:tt)*], [$($fields:tt)*], $($methods:tt)*) => {
        #[allow(dead_code)]
        mod $name {
            use pavane::prelude::*;

            #[pavane::data]
            #[derive(Default)]
            pub struct Row {
                $($field)*
                pub number: u8,
            }

            fn create_row(number: u8) -> Row {
                Row { $($value)* number }
            }

            impl Store {
                $($methods)*
            }

            choreography! {
                $($version)*
                protocol Rows;

                role Log { last_index: u64 }
                role Store {
                    $($fields)*
                    durable last: Cell<Row>,
                    durable rows: Table<u8, Row>,
                    durable queue: Sequence<Row>,
                }
                node replica { Log, replicated Store }
                node single { Store }

                on request write(number: u8) at store: Store {
                    store.{
                        self.last.set(create_row(number));
                        self.rows.insert(number % 2, create_row(number));
                        self.queue.push(create_row(number));
                        self.count_write();
                    }
                }

                on request describe() -> String at store: Store {
                    return store.(self.format_fields());
                }

                on request apply(entries: Vec<Vec<u8>>) at log: Log {
                    log.{
                        let port = context.get_port_mut();
                        (1..).zip(&entries).for_each(|(index, entry)| port.apply_entry(index, entry));
                        self.last_index = port.get_applied_index();
                    }
                }

                on request lead(term: u64) at log: Log {
                    log.{ context.get_port_mut().start_role(term); }
                }

                on request take_batch() -> Vec<u8> at log: Log {
                    return log.(context.get_port_mut().take_batch().into());
                }

                on request commit_batch() at log: Log {
                    log.{ self.last_index += 1; context.get_port_mut().commit_batch(self.last_index); }
                }

                /// Returns the applied index.
                on request step_down() -> u64 at log: Log {
                    log.{ context.get_port_mut().stop_role(); }
                    return log.(context.get_port().get_applied_index());
                }
            }

            impl Store {
                pub fn format_fields(&self) -> String {
                    let rows = self.rows.values().chain(self.queue.iter_from(0));
                    let rows = Vec::from_iter(std::iter::once(&*self.last).chain(rows));
                    let text = format!("{rows:?}").replace("Row { ", "").replace(" }", "");
                    format!("{}{}", self.format_count(), text.replace("number: ", "").replace("tag: 0, ", "").replace("tag: 9, ", "+"))
                }
            }
        }
    };
}

define_build!(old, [], [], [], [durable unused: Cell<u8>,],
    fn count_write(&mut self) {}
    fn format_count(&self) -> usize { 0 }
);

define_build!(marked, [#[version(2)]], [#[since(2)] pub tag: u8,], [tag: 9,],
    [#[until(2)] durable unused: Cell<u8>, #[since(2)] durable counts: Table<usize, ()>,],
    fn count_write(&mut self) { self.counts.insert(self.counts.len(), ()); }
    fn format_count(&self) -> usize { self.counts.len() }
);

define_build!(cleaned, [#[version(2)]], [pub tag: u8,], [tag: 9,], [durable counts: Table<usize, ()>,],
    fn count_write(&mut self) { self.counts.insert(self.counts.len(), ()); }
    fn format_count(&self) -> usize { self.counts.len() }
);

macro_rules! get_build {
    ($name:ident, $kind:ident) => {
        ($name::describe_system(), $name::nodes::$kind())
    };
}

fn describe_store(cluster: &mut Cluster) -> String {
    call_node(cluster, 0, old::describe::Request {})
}

fn write_row(cluster: &mut Cluster, number: u8) {
    cluster.send_request(0, old::write::Request { number });
}

#[test]
fn added_fields_keep_their_defaults_until_the_version_is_enabled() {
    let mut cluster = Cluster::start(old::describe_system(), old::nodes::single(), 1);
    write_row(&mut cluster, 1);
    restart_node(&mut cluster, 0, get_build!(marked, single)).unwrap();
    write_row(&mut cluster, 2);
    assert_eq!(describe_store(&mut cluster), "0[2, 2, 1, 1, 2]");
    restart_node(&mut cluster, 0, get_build!(old, single)).unwrap();
    assert_eq!(describe_store(&mut cluster), "0[2, 2, 1, 1, 2]");

    restart_node(&mut cluster, 0, get_build!(marked, single)).unwrap();
    enable_second_version(&mut cluster, 0);
    write_row(&mut cluster, 3);
    assert_eq!(describe_store(&mut cluster), "1[+3, 2, +3, 1, 2, +3]");
    for build in [get_build!(marked, single), get_build!(cleaned, single)] {
        restart_node(&mut cluster, 0, build).unwrap();
        assert_eq!(describe_store(&mut cluster), "1[+3, 2, +3, 1, 2, +3]");
    }
}

/// A replica that has applied `entries`.
fn start_replica(build: (System, NodeKind), entries: &[Vec<u8>]) -> Cluster {
    let mut cluster = Cluster::start(old::describe_system(), old::nodes::replica(), 1);
    restart_node(&mut cluster, 0, build).unwrap();
    let entries = entries.to_vec();
    cluster.send_request(0, old::apply::Request { entries });
    cluster
}

fn take_batch(cluster: &mut Cluster) -> Vec<u8> {
    call_node(cluster, 0, old::take_batch::Request {})
}

fn format_replica(cluster: &mut Cluster) -> String {
    let store: &marked::Store = cluster.nodes[0].get_role().unwrap();
    store.format_fields()
}

#[test]
fn followers_change_their_version_where_the_leader_has_within_one_batch() {
    for earlier_count in 0..2 {
        let mut leader = start_replica(get_build!(marked, replica), &[]);
        leader.send_request(0, old::lead::Request { term: 1 });
        let mut entries = Vec::new();
        write_row(&mut leader, 1);
        entries.extend((0..earlier_count).map(|_| take_batch(&mut leader)));
        let mut old_follower = start_replica(get_build!(old, replica), &entries);
        assert_eq!(old_follower.nodes[0].get_status().get_problem(), None);

        write_row(&mut leader, 2);
        enable_second_version(&mut leader, 0);
        write_row(&mut leader, 3);
        entries.push(take_batch(&mut leader));
        assert_eq!(format_replica(&mut leader), "1[+3, 2, +3, 1, 2, +3]");
        let mut follower = start_replica(get_build!(marked, replica), &entries);
        assert_eq!(format_replica(&mut follower), format_replica(&mut leader));

        // Its node has not heard of the version.
        follower.send_request(0, old::lead::Request { term: 2 });
        write_row(&mut follower, 4);
        assert_eq!(format_replica(&mut follower), "2[+4, +4, +3, 1, 2, +3, +4]");

        old_follower.send_request(0, old::apply::Request { entries });
        let problem = old_follower.nodes[0].get_status().get_problem().unwrap();
        assert!(problem.contains("has cluster version 2"), "{problem}");
    }
}

#[test]
fn deposed_leader_undoes_the_changes_of_an_earlier_version_and_rebuilds_after_a_change_of_version()
{
    let mut leader = start_replica(get_build!(marked, replica), &[]);
    leader.send_request(0, old::lead::Request { term: 1 });
    write_row(&mut leader, 1);
    let entries = vec![take_batch(&mut leader)];
    leader.send_request(0, old::commit_batch::Request {});
    write_row(&mut leader, 3);
    take_batch(&mut leader);
    write_row(&mut leader, 5);
    assert_eq!(call_node(&mut leader, 0, old::step_down::Request {}), 1);
    assert_eq!(format_replica(&mut leader), "0[1, 1, 1]");

    leader.send_request(0, old::lead::Request { term: 2 });
    enable_second_version(&mut leader, 0);
    write_row(&mut leader, 2);
    assert_eq!(call_node(&mut leader, 0, old::step_down::Request {}), 0);
    leader.send_request(0, old::apply::Request { entries });
    assert_eq!(format_replica(&mut leader), "0[1, 1, 1]");
}

/// Defines a build whose `Row` has a field with `mark`, and whose role has a durable field and a message of these types.
macro_rules! define_invalid_build {
    ($name:ident, #[$mark:meta], $field:ty, $message:ty) => {
        #[allow(dead_code)]
        mod $name {
            use pavane::prelude::*;

            #[pavane::data]
            #[derive(Default, PartialOrd, Ord)]
            pub struct Row {
                pub number: u8,
                #[$mark]
                pub tag: u8,
            }

            choreography! {
                #[version(2)]
                protocol Rows;
                role Store[] { durable rows: $field }
                node single { Store }

                on request send() at store: Store {
                    let peer: Store = store.(context.get_member());
                    store.(Default::default()) -> peer._rows: $message;
                }
            }
        }
    };
}

define_invalid_build!(table_key, #[since(2)], Table<Row, u8>, u8);
define_invalid_build!(ending_field, #[until(2)], Cell<Row>, u8);
define_invalid_build!(encoded_list, #[since(2)], Cell<u8>, pavane::EncodedList<Row>);

impl pavane::Viewable for encoded_list::Row {
    type View<'a> = &'a [u8];

    fn split_view<'a>(input: &mut &'a [u8]) -> Option<&'a [u8]> {
        input.split_off(..2)
    }
}

#[test]
fn mark_that_no_encoding_can_follow_is_refused() {
    for (build, expected) in [
        (
            get_build!(table_key, single),
            "the type of `Store.rows` has a field with `#[since]`",
        ),
        (
            get_build!(ending_field, single),
            "has a field with `#[until]`",
        ),
        (
            get_build!(encoded_list, single),
            "is inside an `EncodedList`",
        ),
    ] {
        let error = start_node(&build, (0, 1), &Log::new(), FIRST).err();
        let message = error.expect(expected).to_string();
        assert!(message.contains(expected), "{message}");
    }
}
