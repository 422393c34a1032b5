//! A deposed leader, with its durable frames and messages, must equal a replay of its committed entries.

use crate::cluster::Cluster;
use pavane::prelude::*;
use pavane::{Call, decode, encode};

#[pavane::data]
#[derive(Default)]
pub struct Text(String);

impl pavane::Changeable for Text {
    type Change = String;

    fn apply_change(&mut self, suffix: String) {
        self.0 += &suffix;
    }
}

choreography! {
    protocol Deposed;

    role Log { last_index: u64 }
    role Store {
        durable count: Cell<u64>,
        durable rows: Table<u64, String>,
        durable queue: Sequence<u64>,
        durable text: Logged<Text>,
        durable ended_jobs: Cell<Vec<u64>>,
        is_open: bool,
    }
    node replica { Log, replicated Store }

    on request write(number: u64) at store: Store {
        store.{
            self.count = Cell::new(*self.count + 1);
            self.rows.insert(number % 3, number.to_string());
            self.rows.update(&0, |value| value.push('+'));
            self.queue.push(number);
            self.queue.drop_prefix(number / 2);
            self.text.apply_change(number.to_string().repeat(1500));
        }
    }

    on request clear_rows() at store: Store {
        store.{ self.rows = Table::default(); }
    }

    durable on request run_job(number: u64) at store: Store {
        wait store.(self.is_open);
        store.{ self.ended_jobs.push(number); }
    }

    on request end_jobs() at store: Store {
        store.{ self.is_open = true; }
    }

    /// Applies those of `entries` that are new, and then starts the role.
    on request lead(term: u64, entries: Vec<Vec<u8>>) at log: Log {
        log.{
            let port = context.get_port_mut();
            (1..).zip(&entries).for_each(|(index, entry)| port.apply_entry(index, entry));
            self.last_index = port.get_applied_index();
            port.start_role(term);
        }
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

/// A node, and the entries that it has taken.
struct Leader {
    cluster: Cluster,
    entries: Vec<Vec<u8>>,
}

impl Leader {
    fn start(term: u64, entries: Vec<Vec<u8>>) -> Self {
        let cluster = Cluster::start(describe_system(), nodes::replica(), 1);
        let mut leader = Self { cluster, entries };
        leader.begin_term(term);
        leader
    }

    fn begin_term(&mut self, term: u64) {
        let entries = self.entries.clone();
        self.cluster
            .send_request(0, lead::Request { term, entries });
    }

    fn call_log<C: Call>(&mut self, request: C) -> C::Response {
        self.cluster.responses.clear();
        self.cluster.send_request(0, request);
        decode(&self.cluster.responses.remove(0).unwrap()).unwrap()
    }

    fn append_entry<C: Call>(&mut self, request: C) {
        self.cluster.send_request(0, request);
        let entry = self.call_log(take_batch::Request {});
        self.entries.push(entry);
    }

    /// Ends the durable frames, and encodes the fields.
    fn encode_outcome(&mut self) -> Vec<u8> {
        self.cluster.send_request(0, end_jobs::Request {});
        let store: &Store = self.cluster.nodes[0].get_role().unwrap();
        encode(&(
            &store.count,
            &store.rows,
            &store.queue,
            &store.text,
            &store.ended_jobs,
        ))
    }
}

#[test]
fn leader_that_is_deposed_with_any_window_equals_a_replay() {
    for committed_count in 1..=12 {
        for inherited_count in committed_count..=12 {
            let mut leader = Leader::start(1, Vec::new());
            for number in 0..12 {
                match number {
                    1 | 4 | 5 => leader.append_entry(run_job::Request { number }),
                    9 => leader.append_entry(end_jobs::Request {}),
                    _ => leader.append_entry(write::Request { number }),
                }
            }
            (0..committed_count).for_each(|_| leader.call_log(commit_batch::Request {}));
            (leader.cluster).send_request(0, write::Request { number: 12 });
            assert_eq!(leader.call_log(step_down::Request {}), committed_count);

            leader.entries.truncate(inherited_count as usize);
            leader.begin_term(2);
            let mut replayed = Leader::start(2, leader.entries.clone());
            for node in [&mut leader, &mut replayed] {
                node.append_entry(write::Request { number: 13 });
            }
            let expected = replayed.encode_outcome();
            assert!(leader.encode_outcome() == expected);
            assert!(Leader::start(3, leader.entries).encode_outcome() == expected);
        }
    }
}

#[test]
fn replaced_collection_needs_a_rebuild_only_while_it_is_uncommitted() {
    for (committed_count, expected_index) in [(1, 0), (2, 2)] {
        let mut leader = Leader::start(1, Vec::new());
        leader.append_entry(write::Request { number: 1 });
        leader.append_entry(clear_rows::Request {});
        leader.append_entry(write::Request { number: 2 });
        (0..committed_count).for_each(|_| leader.call_log(commit_batch::Request {}));
        assert_eq!(leader.call_log(step_down::Request {}), expected_index);

        leader.entries.truncate(committed_count);
        leader.begin_term(2);
        assert!(leader.encode_outcome() == Leader::start(2, leader.entries).encode_outcome());
    }
}
